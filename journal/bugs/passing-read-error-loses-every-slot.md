# A failed read counted as a lost block

**Found by:** tests of the change feed under faults of storage.

**Cases:** `stores/passing-read-error-loses-every-slot`, `stores/feed-sleeps-after-a-read-error`, `stores/damaged-list-spins-the-feed`

**How it showed:** Half a second of failed reads lost every slot. One failed read of the head stopped the rounds for ten minutes, and let
the horizon go. A damaged list of trees lost every slot, and then made the node try again 700 times a second.

**Cause:** A failed read and a lost block give the same error, and a round took any such error for a gap, also outside the changes that it
had to read.

**Fix:** A round has a gap only if it can't read its notes or their rows, or store them, and storage confirms that no server has the block
which the error names. It otherwise tries again each second, within the bound of ten minutes, and the horizon stays as long. The block is
read from the error's text, since that is all that nodes pass on, and a new field would have needed a level. Spent trees of notes are
dropped by a task of their own, whose failure stops no round.

**Test:** `a_read_that_fails_for_a_while_costs_no_slot`, `the_rounds_begin_once_the_head_can_be_read`, `a_lost_list_of_trees_costs_no_slot`
and `a_lost_note_costs_the_slots_at_once_and_no_later_one` in `crates/sim/tests/stories/feed_damage.rs`.

**Cost:** Damage that names no block, such as a dead node's damaged log, stops the stream for ten minutes before the slots are lost.
