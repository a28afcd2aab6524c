# A stale hint was reported as a damaged tree

**Found by** tests of rows, as a lead.

**Cases:** none.

**How it showed.** Nodes logged "tree maintenance failed: block N is not the node that block M names" on sound trees, and a link stayed unposted for a while.

**Cause.** A link's poster descends by hints. One named a right sibling that had been merged into it. After each failure only the sibling was renewed, so the descent failed in the same way until it called that damage.

**Fix.** After a failure, a descent renews every inner block that it visits.

**Test.** tree `concurrent::a_stale_hint_is_not_taken_for_damage`, in which 16 chores fail without the fix. Twenty random runs on three nodes did not show it.

**Cost.** None.
