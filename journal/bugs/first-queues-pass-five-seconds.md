# The first queue of thousands of clients passes 5 s

**Found by:** the benchmark on sixteen machines.

**How it shows:** Thousands of clients begin to lock hot rows at once. Statement by statement, some [waited 28 s](../moving-sessions.md#long-queues). Calling a function, some [waited 6 s](../convoys.md#function-calls-on-sixteen-machines).

**Cause:** They queue up on all nodes before their sessions have moved to one, or the function has a footprint and its rows a home. Each turn in that queue then takes several round trips. The waiters are served in order.

**Fix:** Open. Only shorter turns would help, or moving transactions that already wait. [The journal](../convoys.md#the-first-queue-again) has what makes a call's turn long, and some trials.

**Test:** In `crates/sql/tests/sessions/overload.rs`, `nobody_waits_five_seconds_when_thousands_begin_to_lock_hot_rows` and `nobody_waits_five_seconds_when_thousands_begin_to_call_a_locking_function` are expected to fail.
