# After `--accept-older`, a proxy's old sessions waited out their hold

**Found by:** the simulator's story of a proxy that outlives a return to an older folder.

**Cases:** none.

**How it showed:** New sessions were served, while each old one that sent a request waited 30 s for its reset.

**Cause:** An accepted folder counts as another database. Its nodes refuse an old ticket with `57P03`, since some other node may serve the right one, and the proxy kept trying.

**Fix:** A proxy turns to another database only when no node of the last one serves. A session that is then refused by a node of the new one is reset at once.

**Test:** `a_proxy_that_outlives_a_return_to_an_older_folder_confirms_only_what_is_stored` in `crates/sim/tests/stories/disasters.rs`, whose limit went from 31 s to 10 s.

**Cost:** If `--nodes` leads to a wrong cluster during an outage, the sessions no longer outlast that mistake.
