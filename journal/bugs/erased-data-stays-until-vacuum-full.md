# Erased data stays in backups until `VACUUM FULL`

**Found by:** reading the manual's caveats.

**Cases:** none.

**How it shows:** A deleted row, an overwritten value or a dropped column can be found in the files of a later backup. In PostgreSQL it stays in a base backup in the same way, as a dead tuple and then as free space in its page.

**What no system can prevent.** A backup that is taken just after the erasure must restore to a moment at which older snapshots could still read the row, and an archive exists to give back the second before a wrong `DELETE`. Dropping a column in an instant means leaving its values in the rows. So there is always a time in which erased data is stored, and an operator who must know that it is over needs a command that says so. `VACUUM FULL` is that command, and [promises more](../../docs/backup.md#erased-data) than PostgreSQL's.

**What could be shortened.** Zeroing a cell's bytes as it is pruned, and a version block as the horizon passes it, would remove most copies sooner. It would add to the log of every update, and would still leave keys in inner nodes and values of dropped columns, so nobody could rely on it. It was not built.

**Tests:** sessions `erasing::*` hold the promise of `VACUUM FULL`.
