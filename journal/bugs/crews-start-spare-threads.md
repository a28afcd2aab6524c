# A crew of eight started over forty threads

**Found by:** `many_sessions_spill_at_once_on_a_few_threads`, on a busy machine.

**How it showed:** Twenty spilling sorts left a node with 42 to 45 blocking threads, whose stacks are in no budget.

**Cause:** The pool starts a thread for each call that finds none idle. Threads start slowly on a busy machine, so running ones took their calls, and the next calls started yet more.

**Fix:** The process counts the threads that are on their way, and asks for another only if more calls wait than that. One thread gives back the room of all spill files. The same sorts then left 27, so threads that are just finishing still add some.

**Test:** That one, unchanged.

**Cost:** One more lock for each blocking call. Not measured.
