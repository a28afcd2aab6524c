# Updating a row of hundreds of MiB can get its node evicted (still open)

**Found by.** The tester of `rows`

**Cases.** `rows/huge-row-evicts-node`, which still fails

**How it showed.** Inserting a row of 450 MiB, or updating an integer beside it, held the worker for 3 to 4 s, and the node left the cluster. No data
is lost. At 250 MiB it passed.

**Cause.** The whole value was copied several times in one turn. A profile shows the time going to the kernel, which clears fresh memory for each
copy.

**Fix.** In part. Storing and reading a long value now yield every 512 pieces, a write of a huge one yields between its visits to the leaf, and two
needless copies are gone. The insert then passed in three runs of three, and the update failed in all three. One visit still decodes and encodes the
whole row with its leaf pinned, where it can't yield. That needs values which refer to overflow without being copied. A lower limit was rejected,
since larger rows that are stored could no longer be updated.

**Test.** `crates/tree/tests/trees/space.rs`: `a_long_value_that_is_cached_is_not_read_in_one_turn`, for the part that is fixed.

**Cost.** None that was measured.
