# A spared node is still given roles that others wait for

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/spared-node-inherits-all-sessions`, `takeover/spared-node-still-deals-sequences`

**How it showed:** One node of three was 20 ms away, and spared. It became the successor all the same, got every session when the host died, and kept them beside two idle nodes. It served 130 of 300 transactions a second, and after a minute clients were 38 s behind. In the second case the oldest of five nodes was 40 ms away, and spared. The others' median `nextval` took about 50 ms in place of 4.

**Cause:** Read, and not proved by a patch. Only the dealing of buckets and sessions looks at who is spared. `Gathering::step` and `best_host` in `placement/policy/gathering.rs` don't, and a successor is never chosen anew. Once it is the host, its own slowness is the measure, so no trial follows. `sequences/ordered.rs` takes the oldest member as its coordinator. The readers of dead logs and `Placed::living_home` ignore sparing too.

**Fix:** Open, and not yet tried. A spared node should get no role, and lose those that it has. All members must then agree on who is spared, which needs that list in the view.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
