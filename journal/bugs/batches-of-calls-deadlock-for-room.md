# Two batches of calls that paid from one account got `40P01`

**Found by:** testing.

**Cases:** `hot-rows/two-batches-deadlock-for-room`

**How it showed:** Each transaction added to a reservable row through a function or a trigger, and one failed after about 200 payments.

**Cause:** An addition joined an earlier one only as it was made, when its calling statement still separated the two. So the cell filled.

**Fix:** An addition that is made in the leaf itself first joins its transaction's earlier ones that no live boundary separates. A post that finds no room ends up there too.

**Test:** `crates/sql/tests/sessions/additions/rules.rs`: `two_batches_of_calls_share_one_account`.

**Cost:** One more logged change for each such call. A batch that posts still stalls for 250 ms each time that the cell fills.
