# One replica with a hung disk stops backups and checks

**Found by:** the tester of `upkeep`.

**Cases:** `upkeep/near-laggard-stops-backups`, `upkeep/hung-disk-hangs-the-check`, `upkeep/hung-disk-blames-sound-replicas`

**How it showed:** Commits went on, but a backup never ended if the hung replica was its nearest. If its reads hung too, so did `baton check`, and all three replicas showed `catching up`.

**Cause:** Read: `Follower::accounts` takes the first two answers, and the laggard answers from memory. The check gives up only on a lost connection. A replica's state needs a fresh pass from every connected one.

**Fix:** Open. Await the third answer if two don't settle the logs, limit each step of the check, and count a stuck replica as absent.

**Test:** Its cases, in `tests/cases`.
