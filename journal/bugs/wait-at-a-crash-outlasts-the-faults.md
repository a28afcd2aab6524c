# The simulated network never repeated a call

**Found by:** the simulator's `upgrade` workload with the fresh seed 9400015, at fe6e0b84.

**Cases:** None.

**How it showed:** The check of availability failed. A client got nothing until its own patience of 8 s ended, though its node was serving again at once.

**Cause:** The client was connecting. Its node's machine accepted the call, and lost its power before that answer had left. A real kernel repeats its `SYN` after a second. The simulated one sent keepalives only on open connections. So neither Baton nor the checker was at fault.

**Fix:** Those keepalives also repeat a call whose other end is gone. The checker is unchanged.

**Test:** `a_call_whose_answer_is_lost_with_the_power_is_repeated` in `crates/simhost/tests/faults.rs`.
