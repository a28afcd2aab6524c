# One short stall gets a sound node spared

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/one-stall-spares-a-sound-node`

**How it showed:** After 4 of 15 single stops of 0.17 s, too short for an eviction, the node lost all its buckets and sessions for about 15 s. Sparing is meant to take a second of slow round trips. It is new in 0.9.0.

**Cause:** Read, and not proved by a patch. `RoundTrips::add` in `crates/membership/src/pace.rs` keeps a decaying mean, which one late echo holds above 3 ms for up to 2.5 s. `Laggards::step` takes each report of that time for fresh proof.

**Fix:** Open, and not yet tried. The least of the last few round trips would ignore a single one, as it does in `standing_queue`.

**Test:** None in CI. The case needs root, and shows only if a probe falls within the stall.
