# The cut-over stranded a slow or a late writer's commits

**Found by:** a tester of `baton follow`. The late commit was shown by a tester who followed up the others' leads.

**Cases:** `moves/cut-over-misses-a-slow-writer`, `leads/cut-over-drops-a-late-commit`

**How it showed:** A client that paid once a second went unnoticed. A commit during the preparing of the way back was dropped with the slot.

**Cause:** The source was watched for half a second, and never after that.

**Fix:** `--finish` refuses while a session is connected that was there at the last write, and waits until that write is two seconds old unless the database is closed. It looks again for writes, draws and DDL once the way back is prepared. After its commit it reads the slot to its end, and keeps a slot that has changes.
Nothing can stop a superuser from writing after that reading. Such a commit is like one after `--finish` has returned.

**Test:** `test_a_client_that_is_still_connected_stops_the_cut_over`, `test_a_change_while_the_way_back_is_prepared_stops_the_cut_over`, `test_a_commit_during_the_cut_overs_own_keeps_the_slot` in `tests/clients/test_follow_exactness.py`.

**Cost:** The cut-over reads the source's catalogs twice, and opens its slot twice.
