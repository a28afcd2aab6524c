# An outage of storage ended healthy lives

**Found by:** testing.

**Cases:** `network/storage-outage-evicts-the-healthy`

**How it showed:** After storage's cable was out for 2 s, up to five of six nodes ended their lives.

**Cause:** Nodes reconnect up to a second apart. The first one back was enough for the others to blame themselves.

**Fix:** While no node that it hears has storage, a node keeps renewing an excuse of 3 s, for both a lost storage and a blocked log.

**Test:** `nodes_that_are_slower_to_reconnect_after_an_outage_of_storage_keep_their_lives`. The planted bug `first-to-reconnect-outlasts-the-rest` is
the old rule.

**Cost:** A node that really stays cut off after such an outage leaves after 3 s, and not 0.5 s.
