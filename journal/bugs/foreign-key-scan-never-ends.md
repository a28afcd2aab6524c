# A search for children never got past a busy leaf

**Found by:** testing.

**Cases:** `histories/foreign-key-scan-never-ends`

**How it showed:** Deleting a parent timed out at 10 s while another node kept committing in one leaf of the child.

**Cause:** A reader of the latest versions read a leaf again whenever one of its writers had committed, and each new copy had new writers.

**Fix:** The search [has a snapshot](orphan-when-child-moves.md). Any other reader of the latest rows takes one when it must read again for the second time. In the case, the deletes now take 0.03 to 0.05 s.

**Test:** The case, and transactions `latest::a_scan_gets_past_a_leaf_in_which_another_node_keeps_committing`.

**Cost:** None expected. Not measured.
