# `SET CONSTRAINTS ALL IMMEDIATE` passed over an orphan

**Found by.** Testing.

**Cases.** `suspects/wrong_immediate_check_is_skipped.sql`

**How it showed.** It succeeded if an earlier pending trigger deferred constraints. The commit still failed.

**Cause.** Whether an event was due was asked anew for each.

**Fix.** That is decided once for each round of events.

**Test.** sql `scripts::queued_events`, and the comparison's `cascades`.

**Cost.** None.
