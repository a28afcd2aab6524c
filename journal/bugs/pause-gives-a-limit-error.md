# A pause of the node was taken for a slow row

**Found by.** A test, whose script was lost

**Cases.** None. The test below repeats it.

**How it showed.** After a `SIGSTOP` of over a second, a statement that was working on values of 4 KB or more got `54000`, which no client retries.

**Cause.** The limit on one row went by the clock.

**Fix.** It goes by the thread's processor time: see [the meter](statements-hold-their-worker.md).

**Test.** `tests/cli/long_jobs.rs`: `a_pause_of_the_node_does_not_count_as_a_slow_row`.

**Cost.** None beyond the meter's.
