# One short stall gets a sound node spared

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/one-stall-spares-a-sound-node`

**How it showed:** After 4 of 15 single stops of 0.17 s, too short for an eviction, the node lost all its buckets and sessions for about 15 s. Sparing is meant to take a second of slow round trips. It is new in 0.9.0.

**Cause:** `RoundTrips::add` in `crates/membership/src/pace.rs` kept a decaying mean, which one late echo held above 3 ms for up to 2.5 s. `Laggards::step` took each report of that time for fresh proof.

**Fix:** A link is judged by the lesser of its last two round trips, and a stall delays only one. **The cost:** a verdict comes one probe later, and a node whose echoes are late only half of the time is no laggard. Its transactions still show it, and its [share](../laggards.md) of sessions and homes shrinks.

**Test:** `single_stalls_have_no_node_spared` in `crates/proxy/tests/proxied/laggards.rs`, and `a_link_is_slow_only_from_its_second_late_echo_until_its_next_prompt_one` in `pace.rs`.
