# `baton check` passed a set whose third mirror had died while it grew

**Found by:** tests of the operator's tools.

**Cases:** `t-tools/check-passes-a-half-grown-set`

**How it showed:** The third mirror died before it had a seat, so commits needed both of the others. `baton check` said `sound`, and `baton_storage_in_sync` had no series at 0.

**Cause:** The check went through the seats that were taken. The gauge listed a newcomer only if the node's `--storage` did.

**Fix:** With two seats, the check fails unless the third mirror answers at an address that it was given. The gauge shows a third that the node doesn't know as `address="unknown"`, at 0.

**Test:** `a_set_whose_third_mirror_died_before_it_had_a_seat_is_not_called_sound`. Only the case checks the gauge.

**Cost:** A check of a set with two seats takes a second longer.
