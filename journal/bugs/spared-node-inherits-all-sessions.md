# A spared node is still given roles that others wait for

**Found by:** a tester of recovery and membership.

**Cases:** `takeover/spared-node-inherits-all-sessions`, `takeover/spared-node-still-deals-sequences`

**How it showed:** One node of three was 20 ms away, and spared. It became the successor all the same, got every session when the host died, and kept them beside two idle nodes. It served 130 of 300 transactions a second, and after a minute clients were 38 s behind. In the second case the oldest of five nodes was 40 ms away, and spared. The others' median `nextval` took about 50 ms in place of 4.

**Cause:** Only the dealing of buckets, homes and shares looked at who was spared. The choice of a host, a successor and a meeting place did not, and a successor was never chosen anew. Once it was the host, its own slowness was the measure, so no trial followed. An ordered sequence's coordinator is always the oldest member.

**Fix:** The planner takes the laggards' reports away before any policy chooses, so a laggard loses a role as a dead node would. A session never asks to stay on one.

The coordinator can't simply change, since the order of values rests on its changing only by a fence. So the others send their draws to the *steward*, the oldest member that is not spared, which makes them as its own and is thus lent the range. A fenced steward could go on answering a member that had yet to hear of the fence. So after a borrower's death the coordinator waits until all have adopted that view.

**The cost:** one new message, from level 4, and a round trip more after a borrower's death. A draw still waits for the laggard when a range runs out, and so do `setval` and a bulk load's first draw. A laggard also stays the reader of its neighbour's log.

**Test:** In `crates/proxy/tests/proxied/laggards.rs`, `it_is_no_successor_even_if_it_was_once_the_only_choice` and `sessions_that_queue_for_a_row_do_not_meet_there`. `the_others_draws_from_a_sequence_do_not_wait_for_the_oldest` in `crates/sql/tests/sessions/laggards.rs`, and three tests of the steward in `crates/transactions/tests/transactions/sequences.rs`.
