# A crew of eight started over forty threads

**Found by:** `many_sessions_spill_at_once_on_a_few_threads`, on a busy machine.

**How it showed:** Twenty spilling sorts left a node with 42 to 45 blocking threads, whose stacks are in no budget.

**Cause:** The pool starts a thread for each call that finds none idle. Threads start slowly on a busy machine, so running ones took their calls, and the next calls started yet more. A thread that has done its call, and waits for a core before it goes idle, counts for nothing either.

**Fix:** Each crew has a pool of its own, which never has more threads than the crew. For other blocking work, the process counts the threads that are on their way, and asks for another only if more calls wait than that. One thread gives back the room of all spill files. That count alone was tried first, and still left 44 threads in one run.

**Test:** That one, unchanged, and `crates/host/tests/os.rs`: `a_crew_keeps_to_its_number_of_threads`.

**Cost:** One more lock for each blocking call. Not measured.
