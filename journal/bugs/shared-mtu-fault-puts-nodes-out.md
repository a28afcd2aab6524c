# A wrong MTU that all nodes shared put half of them out

**Found by:** tests of storage, as a lead. The simulator reproduced it.

**How it showed:** Large packets reached storage from no node. Each node that stored blocks left as sick, until only half of them were members.

**Cause:** A node with a blocked log leaves if its peers can append meanwhile. Their test appends are small, so they passed the same bad path.

**Fix:** A peer makes test appends only while 12 KiB on a new connection reach storage from it too.

**Test:** `a_path_to_storage_that_is_bad_for_all_nodes_puts_none_of_them_out`.

**Cost:** The test appends begin one heartbeat later. While some node's log is stalled, each of the others opens up to eight connections a second to each mirror.
