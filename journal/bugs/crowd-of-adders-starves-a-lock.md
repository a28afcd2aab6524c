# Thousands of later additions pass a waiting lock

**Found by:** testing.

**Cases:** `crowds/crowd-of-adders-starves-a-lock`

**How it showed:** With 1,200 sessions adding to one row, a `FOR UPDATE` waited up to 8 s.

**Cause:** The locker's sign left the full cell, so posts were admitted again. An older adder whose turn had come took down the signs of those behind it, and `NodeState::fold` dropped them even when a spill had made room. In the line itself, a locker with no turn held back no later adder.

**Fix:** An adder's turn now says whether a locker is in the line, in a field that the message already had. If so, the adder leaves the signs up, or puts one back. A locker that waits behind an adder holds back later ones, and a fold drops signs only as a last resort. An earlier attempt, in which an adder left the signs up if it had waited for room, still let 3,378 pass.

**Test:** `a_crowd_that_fills_a_cell_does_not_pass_a_waiting_lock` in `crates/sql/tests/sessions/additions/reservable.rs`.

**Cost:** While a locker waits, additions queue in the line and fetch their leaf.
