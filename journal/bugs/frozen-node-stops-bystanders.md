# A frozen node held up commits that needed nothing of it

**Found by.** Testing.

**Cases.** `sessions/frozen-node-stops-bystanders`

**How it showed.** Until an idle, frozen node was evicted, another node's updates, commits of no rows and even `SELECT 1` waited.

**Cause.** No scratch block expires while the horizon stands still, and a fresh one may have the frozen node for its master. Old
versions then took all the spare blocks, and the commit pipeline waited for one.

**Fix.** Old versions leave half of the spare blocks for commits. Not done: restocking past a silent master. So an update that
needs a block for its old version still waits for the eviction, and commits would once their half is used up.

**Test.** transactions `scratch::tests::old_versions_leave_spare_blocks_for_commits`.

**Cost.** Writers of old versions wait for restocking sooner. Not measured.
