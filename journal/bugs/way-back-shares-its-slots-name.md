# The way back's slot had a name that others used

**Found by:** a tester who followed up the others' leads. The move within a cluster was shown by a tester of `baton follow`.

**Cases:** `leads/woken-cut-over-drops-the-way-back`, `leads/abandon-leaves-the-way-backs-slot`, `moves/way-back-vanishes-within-a-cluster`

**How it showed:** A `--finish` that woke after another had ended dropped the way back's slot. Between two databases of one cluster each direction dropped the other's. After a `--finish` that died before tidying, `--abandon` left the slot.

**Cause:** Both directions and all attempts used the move's ID, and slots' names are shared by a cluster.

**Fix:** Each attempt draws an ID for its way back, and records it before making the slot. A slot is dropped only in its own database. `--abandon` spares the way back only if the old source has its record.
A request of an attempt that was given up may still arrive, and make a slot that nobody reads. `--check` from that database notes it.

**Test:** `test_a_cut_over_that_was_given_up_leaves_the_way_back_alone`, `test_a_way_back_that_has_no_record_is_abandoned_with_the_move`, `test_a_move_within_a_cluster_has_a_way_back` in `tests/clients/test_follow_exactness.py`.

**Cost:** None known.
