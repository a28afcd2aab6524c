# One replica with a hung disk stops the check

**Found by:** the tester of `upkeep`.

**Cases:** `upkeep/hung-disk-hangs-the-check`, `upkeep/hung-disk-blames-sound-replicas`

**How it showed:** Commits went on, but if the disk's reads hung too, so did `baton check`, and all three replicas showed `catching up`.

**Cause:** Read: the check gives up only on a lost connection. A replica's state needs a fresh pass from every connected one.

**Fix:** Open. Limit each step of the check, and count a stuck replica as absent.

**Test:** Its cases, in `tests/cases`.
