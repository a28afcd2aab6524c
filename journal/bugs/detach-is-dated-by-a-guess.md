# One snapshot missed a leaving partition, and then found it

**Found by.** Testing.

**Cases.** `schema/detach-flickers-in-a-snapshot`

**How it showed.** Beside `DETACH ... CONCURRENTLY`, a repeatable read summed 5 and then 105.

**Cause.** A session that loaded the parent while the detach's commit waited for its tick dated the detach by a later snapshot. Another got the true time, and either could end up in the cache.

**Fix.** The load waits for the tick and reads again, so all get the commit's own time.

**Test.** sql `borrowed_snapshots::a_snapshot_that_is_taken_as_a_detach_commits_has_one_sum`. It also requires that the planted bug `detach-is-dated-late` is caught.

**Cost.** Such a load reads its record up to three times.
