# A full disk cost slots that held none of it, and spared those that did

**Found by:** tests of the change feed under faults of storage, and tests of the change feed.

**Cases:** `stores/full-block-server-loses-the-slots`, `feed/abandoned-slot-keeps-the-disk-full`, `feed/full-disk-stays-full-after-a-drop`

**How it showed:** A full block server lost each slot that lagged by 1 MiB, though the stream lies on the root. A full root lost none while
the clients were on any node but the sealer. And a round that didn't fit kept every dropped table, so that nothing could make room.

**Cause:** Only the sealer's node judged, by whether it lacked blocks of either area. Unsealed notes didn't count as lag, and each drop
waited for a round.

**Fix:** Any node that lacks blocks of the stream's area loses the slowest slot, and so does a round that doesn't fit, which counts its own
notes. After a loss the room gets 5 s to come before the next. If no round can be made, a dropped tree waits only if an unsealed addition
names it.

**Test:** `a_full_block_server_costs_no_slot`, `changes_that_do_not_fit_into_the_stream_cost_the_slot` and
`a_full_disk_costs_only_the_slowest_slot_whichever_node_meets_it` in `crates/sql/tests/sessions/feed_losses.rs`, and
`a_dropped_table_is_freed_during_a_stall_unless_an_addition_needs_it` in `crates/sim/tests/stories/feed_damage.rs`.

**Cost:** Each further slot that must go keeps the disk full for 5 s, where it was 1 s.
