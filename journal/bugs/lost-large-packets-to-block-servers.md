# A node whose large packets missed the block servers stayed for good

**Found by.** Tests of block servers.

**Cases.** `block-servers/lost-large-packets-to-block-servers-go-unnoticed`

**How it showed.** The node's reads got `40001`, its dirty blocks were never stored, and a `CHECKPOINT` on another node hung.

**Cause.** A node judged its teams by whether it was connected, and small packets reconnect.

**Fix.** A node tests the paths to a team that keeps requests waiting, and counts as stalled while they carry only small packets. Another node bears witness against it only if its own paths work, so a fault at the server puts nobody out.

**Test.** stories `block_servers::a_node_whose_large_packets_miss_the_block_servers_leaves_unless_all_nodes_do`.

**Cost.** While a team is slow, each node opens a few test connections a second to its servers.
