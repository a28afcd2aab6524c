# A minority commits for a moment if the partition comes link by link

**Found by:** a tester who checked histories under partitions.

**Cases:** `histories/minority-commits-after-a-gradual-cut`

**How it showed:** Of five running nodes, one was evicted because a single link was cut, and kept asking to join. Two of the rest were then cut off from the other three. In the 0.2 s before their eviction they acknowledged 40 to 140 commits that had been sent after the cut, against guarantee 6. With all links cut at once they acknowledged none. No such commit was seen to be lost.

**Cause:** `Quorum::needed` in `crates/transactions/src/commit/quorum.rs` was content with half of the view, and two are half of four. Rule 4's electorate counts the joiner too.

**Fix:** A commit needs half of that electorate. A joiner answers by an echo from its peer port. Only a commit that the members' answers don't settle asks it.

The first version took each answer from a new connection's handshake. A tester found that one member beside two joiners whose heartbeats were blocked then fell from 1,500 commits a second to 330, and to 65 as its ports ran out. So the connection is kept.

**Test:** `nor_do_two_of_five_if_one_of_the_others_is_not_a_member` and `commit/exhaustive.rs` fail with the planted bug `rule-4-commits-count-only-members`. `two_members_of_four_go_on_with_a_node_that_asks_to_join` checks the other side, and that one connection serves.

**Cost:** While a node asks to join, a commit may ask one more member. If the members that answer are too few, each batch waits for a joiner's echo, or for a handshake if that runs 0.9.0.
