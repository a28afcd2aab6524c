# After all had given up, a majority waited for a node that stayed cut off

**Found by:** a tester of the core.

**Cases:** `majority-waits-after-a-partial-healing`

**How it showed:** The network between three nodes failed for two seconds, so all ended their lives. It came back between two of them, and all reached storage throughout. Nobody served for as long as the third stayed cut off.

**Cause:** A process outside the view consents to an eviction only if storage or a member has lost the victim too. No member was left, and the third process went on sending storage heartbeats for its ended life.

**Fix:** Those heartbeats name no life once it has ended, so storage loses it as it would a dead process's.

**Test:** `a_majority_serves_again_after_all_have_given_up_though_the_rest_stay_cut_off` in `crates/membership/tests/cluster/cuts.rs`, on three to six nodes.

**Cost:** None known. No message has changed. A node of 0.9.0 that is the one cut off still holds the others up.
