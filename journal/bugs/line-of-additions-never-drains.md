# A line of additions moves slower than they come

**Found by:** the benchmark on sixteen machines, in two of about twenty runs.

**How it showed:** 9,000 clients of plain payments made 2,800 a second in place of 50,000 from the start of a load, and waited up to 28 s, nearly all of it for locks. One node answered 14,000 questions a second, as the keeper of a line of thousands does for their searches for deadlocks.

**Cause:** While anybody waits to lock a hot row, its home refuses posts. Each refused addition fetched the leaf to join the line, and again in its turn. The leaf then went round all nodes, and the line moved at 200 to 400 a second, which is less than such a row gets. So a locker in that line kept newcomers queueing for seconds, and the next locker came before it had drained. The simulator shows this. That the machines had the same cause fits their counters, but was not traced there, nor was where their lockers came from.

**Fix:** The home's refusal names the line, and an addition is posted again in its turn, with its mark. If a lock is still in its way, it waits for that one without the leaf. This begins at level 3.

**Test:** `additions::lines::a_line_of_additions_moves_as_fast_as_they_come`, which fails with the old way planted. That file also has a row that is replaced during the wait, and a home that dies.

**Cost:** A new kind of post, and one of answer. A home asks about a lock's transaction before it refuses an addition that has its turn.
