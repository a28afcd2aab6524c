# A contained bug could put a client's data in the log

**Found by.** A lead from testing

**Cases.** None. No statement is known to trigger it.

**How it showed.** By reading. Some panics of the SQL layer name the value that they met.

**Cause.** The message was reported before it was known whether the panic would be contained.

**Fix.** For a contained panic, the log has the place, and the message only if that is a fixed text.

**Test.** `crates/sql/tests/bugs.rs`: `the_log_has_a_contained_bugs_place_but_not_its_data`.

**Cost.** Such a bug is harder to diagnose. A panic that stops the node still shows its message.
