# A transaction that `baton_outcome` had aborted kept some locks

**Found by:** testing.

**Cases:** `histories/aborted-transaction-keeps-its-advisory-lock`

**How it showed:** A payment took `pg_advisory_xact_lock`, wrote, and lost the path to its node. `baton_outcome` said `aborted`, but the retry waited 30 s for the lock,
until keepalives ended the old session. DDL waited as long for its weak table locks.

**Cause:** A lock that precedes the first write belongs to a hidden transaction, and weak table locks to the session. The question aborted only the writer.

**Fix:** A writer lists those holders as it gets its ID, and they are aborted with it. A question about a holder's own ID still frees nothing, and session-level locks stay.
Weak table locks go as soon as the session is waiting for its client, so that no statement runs without them.

**Tests:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_transaction_that_a_question_aborts_loses_its_advisory_locks_and_its_session_none` and
`a_transaction_that_a_question_aborts_loses_its_table_locks`.

**Cost:** A session that waits for its client after a write also waits for an abort. Not measured. A transaction that has not written is not aborted by a question about the ID that
`baton_next_xact_id` promised, since it may only read, and so keeps its locks.
