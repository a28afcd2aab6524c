# A partitioned target kept the rows that the source had truncated

**Found by:** a tester of `baton follow`.

**Cases:** `moves/partitioned-target-keeps-truncated-rows`

**How it showed:** A table was plain on the source and partitioned on the target. It kept its rows, and `--finish --compare` succeeded.

**Cause:** Every statement but an insertion says `ONLY`, and so does the comparison.

**Fix:** Such a pair is refused, by the check, the stream and the comparison. An update or a deletion had always stopped it.

**Test:** `test_a_table_that_is_partitioned_only_on_the_target_is_refused` in `tests/clients/test_follow_exactness.py`.

**Cost:** A table that is only inserted into can no longer be partitioned by the move.
