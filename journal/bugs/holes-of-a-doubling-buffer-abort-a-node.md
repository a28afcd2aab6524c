# The holes of a doubling buffer aborted a node of 4 GiB

**Found by:** `baton-compare scale` in CI, in one run of two.

**How it showed:** A `jsonb` whose text is 16 GB aborted its node, where it should get `53200`. The log was not kept.

**Cause:** The reply's buffer doubles up to 1 GiB before it is refused. The allocator keeps each smaller buffer, and the heap's count leaves those out. Repeating the statement took a node under a `ulimit -d`
of 4 GiB to 3.7 GiB, in 0.6.0 too. That this made an allocation fail is inferred.

**Fix:** Nodes with less than 8 GiB, and no longer 2, map each huge block by itself, so that it grows in place and leaves no hole.

**Test:** `a_doubling_buffer_leaves_no_holes_on_a_node_of_4_gib` in `src/memory/mod.rs` measures the holes. `baton-compare scale` meets the abort only now and then.

**Cost:** On those nodes, a block of 8 MiB or more pays for its first touch each time. Not measured.
