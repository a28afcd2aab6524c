# Long keys in descending order made a tree too tall to read

**Found by** tests of the core.

**Cases:** `core/tree-grows-past-255-levels`

**How it showed.** With keys of about 1,615 bytes, a tree gained a level every four rows. After 1,022 rows the level wrapped, and every row was absent.

**Cause.** An inner node was split first, and got its new link afterwards. Between two long fences it holds three or four children, so the link filled one side at once, and the next split went up the whole spine. The test showed it for descending and converging keys, at many lengths.

**Fix.** One record splits the node and adds the link, at the cut nearest to the usual one that leaves two children on each side. Such a cut always fits. A root of 64 levels is never pushed down, so a tree that is already too tall cannot wrap.

**Test.** `crates/tree/tests/trees/height.rs`: four orders at 17 lengths.

**Cost.** None. The format is unchanged.
