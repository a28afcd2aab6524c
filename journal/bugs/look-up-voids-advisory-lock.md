# A question about an outcome freed another session's advisory lock

**Found by:** testing.

**Cases:** `histories/look-up-voids-advisory-lock`

**How it showed:** A sweep of `baton_outcome` over a range of IDs left one exclusive lock with two owners.

**Cause:** The lock belongs to a hidden transaction with an ordinary ID, which the question aborted.

**Fix:** Its node leaves such a holder running and reports it as open. The asker says `aborted`, which is true since it never commits, and remembers nothing.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_question_about_outcomes_frees_no_advisory_lock`.

**Cost:** `pg_xact_status` says `in progress` of such an ID until the lock is freed.
