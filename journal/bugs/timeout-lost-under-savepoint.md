# Under a savepoint, a statement ignored its timeout

**Found by.** Testing.

**Cases.** `clients/timeout-lost-under-savepoint`

**How it showed.** While storage was silent, neither `statement_timeout` nor a cancel ended a statement in a transaction that had
written.

**Cause.** The undo to the savepoint cleared the deadline and the cancel, so nothing could end it or the round trip behind it.

**Fix.** Only the undo itself is shielded from them. If it is slow, the client gets its error, and the undo goes on as a task that
`ROLLBACK TO` awaits. Drivers swallow the failure of a clean-up, so after a `ROLLBACK TO`, `RELEASE` or `CLOSE` that timed out,
`COMMIT` fails too. So does [a wider rollback](stopped-rollback-to-loses-a-payment.md).

**Test.** sql `interruptions::every_wait_for_silent_storage_ends_at_a_timeout_or_a_cancel`,
`a_rollback_to_a_savepoint_goes_on_after_its_timeout` and `no_wider_rollback_succeeds_after_a_clean_up_has_timed_out`.

**Cost.** A `ROLLBACK TO` that has much to undo can now meet `statement_timeout`.
