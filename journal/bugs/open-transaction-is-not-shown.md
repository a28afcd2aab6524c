# An outbox's reader misses an open writer

**Found by:** trying the ways in which readers of an outbox find a safe mark on PostgreSQL.

**Cases:** `elsewhere/outbox-reader-misses-an-open-writer`, `elsewhere/open-transaction-shows-no-start`

**How it showed:** A reader that went by `backend_xid IS NOT NULL` skipped an event for good. One that went by the least `xact_start` skipped 46 of 9,107 rows under plain load.

**Cause:** `backend_xid`, `backend_xmin` and the virtual IDs were never filled. A start was published only when a statement ran, while `now()` was fixed when the transaction began, which may be at a `Parse`. It was cleared in a failed block that a savepoint could save, and kept across `COMMIT AND CHAIN` and a procedure's commits. Reading found one more gap: a forwarded transaction showed only on its own node, and can commit after that has died.

**Fix:** Outside a transaction, a request reads the clock under the lock of its row and publishes it there. It is cleared only when the session pauses with no transaction. A connection shows its ID and its oldest snapshot in two atomics. From level 3 a home reports its guests under their sessions' process IDs, which also gives forwarded transactions their rows in `pg_locks` and `baton_lock_waits`. A survey that loses a node is repeated, so that each home answers after it has learnt of the death.

`backend_xmin` can't be PostgreSQL's oldest running ID, since IDs here have no order across nodes. It is null exactly when PostgreSQL's is, and otherwise the snapshot's timestamp. A virtual ID is made from the start and not from a counter: prefetching and a declined errand each begin a transaction anew with the same `now()`, and a waiter would have taken that for its end.

**Test:** `crates/sql/tests/sessions/open_transactions.rs`.

**Cost:** One uncontended lock for each request outside a transaction, two for each errand, and four stores for each transaction.
