# A transaction that was aborted in the middle of a statement kept its tables

**Found by.** A lead, which the tests below reproduced.

**How it showed.** A client went silent during `COPY FROM`, or stopped reading a long result. `baton_outcome` said `aborted`, but DDL still waited for its table.

**Cause.** [Weak table locks were given up](aborted-transaction-keeps-its-advisory-lock.md) only while the session waited for its client between statements.

**Fix.** Every wait for the client gives them up. If the client comes back, its statement gets `40001` before it touches the table again.

**Test.** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_transaction_that_a_question_aborts_loses_its_table_locks_in_the_middle_of_a_copy` and
`a_transaction_that_a_question_aborts_loses_its_table_locks_while_its_client_does_not_read`.

**Cost.** A flush that has to wait also waits for an abort. Not measured.
