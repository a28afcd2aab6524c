# Big values made a log too long to scan in five seconds

**Found by** tests of the core.

**Cases:** `core/big-values-outrun-the-checkpoint`

**How it showed.** Four clients inserted values of 1 MiB, and their node was killed. A read of ten clean rows waited 7 to 15 s for the scan of a log of 2 GiB.

**Cause.** Only the count of a transaction's writes made it wait, and pieces in overflow were not counted. The bound on a log came from its reader's memory, and not from the time to scan it.

**Fix.** Writers are [paced](writers-stop-at-the-log-bound.md) by their bytes, within a value too. No log is longer than 256 MiB.

**Test.** sim `long_logs::writers_of_big_values_are_paced_by_their_bytes`. The case depends on when the last trim came: one run without the fix passed, with a dead log of 162 MiB.

**Cost.** A shorter log absorbs fewer changes for each block that is stored. On 16 machines the hub's log had levelled off at about a gigabyte ([placement.md](../placement.md)), so that disk may no longer sustain 60,000 a second. That could not be measured.
