# Damage to passing state is treated as damage to data

**Found by:** the tester of `power`.

**Cases:** `power/damaged-receipt-ends-outcomes-and-backups`, `power/damaged-notification-ends-notify-and-backups`, `power/bad-sector-in-a-spare-file-stops-the-start`

**How it showed:** On a lone server, one flipped bit in an old receipt or notification ended backups for good, and `baton_outcome` or `NOTIFY` with them. An unreadable sector in a file that has a spare kept a server from starting.

**Cause:** Read: `Forest::reclaim` gives up on any system tree. The control files' readers pass an I/O error on, where they would mend noise.

**Fix:** Open. Have each system tree and file say what its loss means. A lost receipt may be a commit's only proof, so its IDs must be recorded as unknown, and never as aborted.

**Test:** Its cases, in `tests/cases`.
