# A lost or older list of extents made sound blocks unreadable

**Found by.** Tests of block servers, and of the operator's tools.

**Cases.** `block-servers/rebuilt-extents-pick-a-stale-place`, `upkeep/older-extents-are-trusted`

**How it showed.** After a server had been added and drained, `extents` was removed or put back to an older one. Thousands of sound blocks gave `XX001`, and their true places counted as vacant.

**Cause.** Any listed place was believed. A rebuild gave a place to the first extent that had a matching page there, and a reused place kept the pages of its earlier extent.

**Fix.** A place is wiped when its extent leaves, and each start reads a block of every extent. On any mismatch, `blocks/locate.rs` weighs all pages of all places, and gives each extent the place that lacks the fewest. A digest in the control record would be wrong after every crash amid growth, and could not protect a cluster at level 1.

**Test.** storage `slices::places`.

**Cost.** A start reads one block for each 8 MiB that the server holds. A server writes zeros over what it gives away. While an extent is lost, each start reads every block.
