# After `--accept-older`, a proxy's old sessions wait out their hold

**Found by:** the simulator's story of a proxy that outlives a return to an older folder.

**Cases:** None.

**How it showed:** New sessions were served, while each old one that sent a request waited 30 s for its reset.

**Cause:** An accepted folder counts as another database. Its nodes refuse an old ticket with `57P03`, since some other node may serve the right one, and the proxy keeps trying.

**Fix:** Open. 506988c6 reset a session that a node of another database refused, and cut that story's limit to 10 s. After other changes the story passed that limit, for a reason that was not traced, so both were undone.

**Test:** None.

**Cost:** None yet.
