# Three waits for storage ignored a timeout

**Found by.** Testing.

**Cases.** `clients/timeout-ignored-by-large-value`

**How it showed.** Storing a large value, `setval`, and the `COMMIT` of a held cursor each waited for as long as storage was
silent.

**Cause.** Only the end of the life could stop them.

**Fix.** A large value's write is dropped, and left to the vacuum. `setval` goes on as a task, which the session's next use of a
sequence awaits. The commit makes its round trip through the session.

**Test.** sql `interruptions::every_wait_for_silent_storage_ends_at_a_timeout_or_a_cancel` and
`a_stopped_setval_does_not_overtake_the_sessions_next_draw`.

**Cost.** None.
