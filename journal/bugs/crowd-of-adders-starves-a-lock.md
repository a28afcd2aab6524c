# Thousands of later additions pass a waiting lock

**Found by:** the tester of `crowds`.

**Cases:** `crowds/crowd-of-adders-starves-a-lock`

**How it showed:** With 1,200 sessions adding to one row, a `FOR UPDATE` waited up to 8 s.

**Cause:** The locker's sign leaves the full cell, so posts are admitted again. By reading, there are two ways. An older adder whose turn has come takes down the signs of those behind it, and `NodeState::fold` drops signs for room.

**Fix:** Open. One attempt had an adder leave the signs up if it had waited for room. The case still failed, with 3,378 passers, so that was not kept. The sign should have room of its own, and stay for as long as any locker is in the line. Only the line's keeper knows that, so a turn would have to say it, which needs a level. A sign that stays after its locker has left would keep all adders in the line.

**Test:** Its cases, in `tests/cases`.
