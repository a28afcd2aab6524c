# A slot's exported snapshot is in no view, and under no timeout

**Found by:** a tester who ran real consumers of the change feed.

**Cases:** `abroad/exported-snapshot-shows-nowhere`

**How it showed:** After `CREATE_REPLICATION_SLOT`, a connection that held the exported snapshot showed as `idle`, with no `backend_xmin`. It outlasted its `idle_in_transaction_session_timeout`. So a forgotten one keeps old rows, and nothing says who does. PostgreSQL shows it as idle in a transaction, and ends it.

**Cause:** Read, and not proved by a patch. `create_slot` in `crates/sql/src/session/replication/mod.rs` keeps the snapshot in a transaction apart from the session's, at which no view or timeout looks.

**Fix:** Open, and not yet tried. A session with such a snapshot should count as idle in a transaction.

**Test:** `feed/exported-snapshot-shows-nowhere` in `tests/cases` is expected to fail.
