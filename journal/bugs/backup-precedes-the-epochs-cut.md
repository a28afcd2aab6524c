# A backup was taken before an epoch's cut, or failed across one

**Found by:** tests of the operator's tools.

**Cases:** `backup-precedes-the-epochs-cut` and `backup-fails-across-an-epoch`. Their scripts were lost, so both were reproduced from the names.

**How it showed:** A backup that ran just after `baton abandon`, where one of the two disks had been rolled back, succeeded and could not be restored:
"it lacks version 18 of block 1". One that was under way when an epoch began failed, and blamed a stall.

**Cause:** Two mirrors vote as soon as they have entered an epoch, and its first decree cuts their logs a moment later. Nodes wait for that decree, and a
backup did not. A running backup took the lives that the epoch skipped for logs that it had lost.

**Fix:** A mirror answers no backup until the cut. Each answer names the epoch, and a backup that meets another starts over under a new ID. A log that
the cut brought back is read from its decided start, though one of the mirrors may have less of it. `--sole-survivor`, `--accept-older` and a rename
were not affected: each cuts before it serves, and takes a new ID, which a running backup refuses.

**Test:** Both tests in `crates/backup/tests/backup/epochs.rs` failed without the fix.

**Cost:** The objects of an attempt that was given up stay in the backup's place, since a backup needs no right to delete.
