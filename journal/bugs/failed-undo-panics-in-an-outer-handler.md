# A handler's failed undo ends the session, or a later transaction

**Found by:** tests of replies.

**Cases:** `replies/failed-undo-panics-in-an-outer-handler`.

**How it shows:** A handler's rollback met an outage. If the caller had a handler too, the session ended with `XX000`. Otherwise its next `ROLLBACK TO`, in another transaction, got the old error.

**Cause:** The failure ended the transaction under the running routines. It also noted a lost block, which only a block's end clears, though there was no block.

**Fix:** The transaction is only marked, no further handler runs, and it is rolled back once its statement has ended. Only a block notes a loss.

**Tests:** sessions `handlers::a_handlers_failed_undo_fails_its_transaction_and_no_later_one`.

**Cost:** None.
