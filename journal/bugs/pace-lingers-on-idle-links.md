# Open: a pace came back on idle links that are short of packets

**Found by:** the simulator's story of full links, once [the cures for speed](../where-the-time-goes-now.md) had been merged.

**Cases:** None.

**How it showed:** Three nodes' links carried 1,500 packets a second. 15 s after a load had ended, one node had a pace of 1 ms, where the story requires none. All paces had been zero in between.

**Cause:** Not traced. The paces were gone after 11 s, and one was back from 14 s to 16. The pace is calculated as before, so either the idle nodes send more in a burst, or the story's one look used to miss such moments.

**Fix:** Open. Sample the paces of `3ea2afb2` over the same time, and find what sends those packets.

**Test:** `idle_links_have_no_pace_though_they_are_capped` in `crates/sim/tests/stories/full_links.rs`, which is expected to fail.
