# A dead owner's tenants ran on every node

**Found by:** [tracing `wholesale`'s pause](../application-pauses.md#wholesale).

**Cases:** None.

**How it showed:** With territories, a node's death made clients wait 238 to 678 ms.

**Cause:** Until the next plan, up to 250 ms later, each origin ran the dead owner's transactions itself. The survivors then took those tenants' hot leaves from each other, and two thirds of all connections were soon waiting for blocks.

**Fix:** The nearest living neighbour runs them from the view on, as a dead home's successor does. **Waits of 194 to 309 ms are left.** The slowest are reports and deliveries, which read many of the dead node's blocks one after another. Only a host has a warm successor.

**Test:** `a_dead_owners_shops_have_one_heir_at_once_so_their_leaves_stay_put`, in `crates/proxy/tests/proxied/territories.rs`, with the planted bug `territory-has-no-heir`. What is left has none.
