# Damage to notes that nobody needed lost every slot, or ended all backups

**Found by:** tests of the change feed under faults of storage.

**Cases:** `stores/spent-notes-lose-every-slot`, `stores/forgotten-notes-end-all-backups`

**How it showed:** A bit flipped in a stopped node's emptied tree of notes, and the next start lost every slot. With the feed off, such a
tree stayed for good, and no backup worked.

**Cause:** Only a reading of a dead life's tree could show that it had no unsealed note, and only a round dropped it.

**Fix:** A node that leaves in good order closes its tree, seals what it has, and disowns it. Dead lives' trees are dropped after each view,
also while the feed is off. A living node that meets a lost block in its own tree starts another. After a crash, a lost block of that life's
notes still loses the slots if it is lost before the next round, since nothing else says whether it held a change.

**Test:** `the_notes_of_a_node_that_has_left_are_needed_no_more`, `a_dead_lifes_notes_go_also_while_the_feed_is_off` and
`a_lost_note_costs_the_slots_at_once_and_no_later_one` in `crates/sim/tests/stories/feed_damage.rs`.

**Cost:** A node that has written notes takes one more round to leave, and waits up to 1 s for it.
