# An evicted node grants a lock that has passed on

**Found by:** tests of suspected faults.

**Cases:** `suspects/evicted-node-grants-a-taken-lock`, `suspects/evicted-node-locks-a-stale-row`.

**How it shows:** A client waited for a lock on a node that was then paused and cut off. It was given an advisory lock 2 s after another node had granted it, or a job's row as free after a rival had taken it.

**Cause:** The call to storage that vouches for a reply was made as the statement arrived, however long the wait that followed.

**Fix:** The end of any wait for a lock asks for a new call, and so does every advisory lock. Rule 17 says so.

**What is left:** A node that is paused after that call, and before it sends the reply, still delivers the grant late. So may any network.

**Tests:** sessions `stale_replies::no_wait_for_a_lock_ends_in_a_grant`.

**Cost:** With [the fix of bare tags](evicted-node-counts-a-stale-row.md), a simulated turn of two updates at a hot row, sent one by one, takes 3.2 of storage's round trips. It took under 0.9. With `FOR UPDATE` first it takes 4.2, and took under 2.9. Pipelines that end in their commit pay nothing.
