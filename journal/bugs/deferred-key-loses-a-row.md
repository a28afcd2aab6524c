# The follower lost a row when two swapped their keys

**Found by:** a tester of `baton follow`.

**Cases:** `moves/deferred-key-loses-a-row`

**How it showed:** The source had a `DEFERRABLE` key and `REPLICA IDENTITY FULL`. After a swap the target had one row twice, and `--finish` succeeded.

**Cause:** Changes were reduced by a unique key of the *target's*, which the source's rows may share within a transaction. A deletion then cancelled another row's insertion, and no statement ran whose count could show it.

**Fix:** Where the source sends whole rows, they are reduced as a multiset. The target's key only finds the rows to delete.
A record that 0.9.0 made has all its tables put in doubt, so the cut-over compares what that release applied.

**Test:** `test_rows_may_share_the_targets_key_within_a_transaction` in `tests/clients/test_follow_exactness.py`.

**Cost:** An update of such a table is a deletion and an insertion. Its speed was not measured.
