# sqlx reported payments whose commit had failed

**Found by:** tests of the clients.

**Cases:** `t-drivers/sqlx-takes-a-row-for-a-commit`. The fix's test added `t-late/sqlx-takes-a-simple-querys-row-for-a-commit`.

**How it showed:** At serializable and outside a block, `fetch_one` of sqlx 0.7.3 reported 69 of 1,000 `INSERT ... RETURNING` as done that were not stored. PostgreSQL 15 lost none.

**Cause:** That driver returns at the first row. [The repair for postgres.js](tag-before-a-failed-commit.md) took back only the tag when the commit at the `Sync` failed.

**Fix:** All that the last `Execute` has left in the buffer is taken back, also if it was suspended or its portal was closed, as sqlx does. So are the rows of a simple query's last statement.
A write's last row stays in the buffer however long it is. Earlier rows that filled the buffer of 32 KiB have gone already.

A further test found that such rows then piled up over many statements, until the node ran out of memory (`t-final/many-returning-statements-abort-a-node` and
`executes-without-sync-pile-up`). That was never released. A full buffer is now sent as the next statement begins.

**Test:** pgwire `messages::a_commit_that_fails_at_sync_takes_back_the_last_rows_and_tag`, and sql `endings::the_last_rows_of_many_writes_are_sent_before_their_exchange_ends`.

**Cost:** That statement's notices are taken back too.
