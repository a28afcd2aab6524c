# A row of hundreds of MiB got its node evicted

**Found by.** Testing

**Cases.** `rows/huge-row-evicts-node`

**How it showed.** Inserting a row of 450 MiB, or updating an integer beside it, held the worker for 3 to 4 s, and the node left the cluster. No data
was lost. At 250 MiB it passed. Sending such a row as text did the same.

**Cause.** The whole value was copied several times in one turn. A profile shows the time going to the kernel, which clears fresh memory for each
copy.

**Fix.** A turn makes one copy at most. Storing and reading a long value yield every 512 pieces. An update decodes a huge row in one visit to its leaf and
encodes it in the next, and later visits use that result again unless the row has changed. A huge row is encoded for a client or a `COPY` on another
thread, and hexadecimal input is read by the block. A lower limit was rejected, since larger rows that are stored could no longer be updated.

**Test.** `crates/tree/tests/trees/space.rs`: `a_long_value_that_is_cached_is_not_read_in_one_turn`. `crates/transactions/tests/transactions/space.rs`:
`a_huge_value_is_shown_again_in_a_later_turn_and_its_successor_is_made_once`. `tests/cli/huge_rows.rs` checks that such a row stays whole on the new paths. No
test in CI has a row of the case's size, since what that shows depends on the speed of memory.

**Cost.** One more visit to the leaf, for rows of 16 MiB or more.
