# One `setval` took effect twice

**Found by:** the tester of shortcuts, by chance under cuts.

**Cases:** `shortcuts/setval-takes-effect-twice`

**How it showed:** After one `setval` that moved a sequence forward, another client drew 1000001, 1000002, 1000003 and 1000001. The oldest node had died before its answer arrived.

**Cause:** `ask_coordinator` sent any request again to the successor of a fenced coordinator. That costs a draw only a gap.

**Fix:** An exhaustive match says which requests may be repeated. A `Set` may not, and gets `40001`. It is sent only after the coordinator has answered a question that can be repeated, so one that is dead already causes no error. Storing a number of the request with the state would have spared the error, but needs a level and a longer record.

**Test:** `a_setting_whose_answer_dies_with_the_coordinator_takes_effect_once` in `crates/transactions/tests/transactions/sequences.rs`. The test after it has the coordinator die first.

**Cost:** A `setval` takes one more round trip, unless its node is the coordinator. It fails if the coordinator dies while it serves the call.
