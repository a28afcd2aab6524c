# A minority commits for a moment if the partition comes link by link

**Found by:** a tester who checked histories under partitions.

**Cases:** `histories/minority-commits-after-a-gradual-cut`

**How it showed:** Of five running nodes, one was evicted because a single link was cut, and kept asking to join. Two of the rest were then cut off from the other three. In the 0.2 s before their eviction they acknowledged 40 to 140 commits that had been sent after the cut, against guarantee 6. With all links cut at once they acknowledged none. No such commit was seen to be lost.

**Cause:** Read, and not proved by a patch. `Quorum::needed` in `crates/transactions/src/commit/quorum.rs` is content with half of the view, and two are half of four. Rule 4's electorate counts the joiner too.

**Fix:** Open, and not yet tried. The quorum should be half of that electorate, with joiners answering. Asking for more members alone would stop a view that has too few.

**Test:** None in CI. Its script in `tests/cases` is run by hand, since it needs root and network namespaces, and the commits must fall within those 0.2 s.
