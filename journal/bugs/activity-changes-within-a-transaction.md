# `pg_stat_activity` changed within a transaction

**Found by:** tests of the listing of sessions. 0.8.0 has it too.

**Cases:** none.

**How it showed:** An outbox's reader took `min(xact_start)` once to deliver events, and again in the same transaction to store its mark. A commit in between raised the second, so an event was skipped.

**Cause:** Each statement asked the nodes anew. PostgreSQL keeps its first reading until the transaction ends.

**Fix:** So does Baton, and `pg_stat_clear_snapshot()` drops it.

**Test:** `times::a_transaction_reads_the_sessions_once_until_it_clears_them`, with the planted `each-statement-lists-sessions-anew`.

**Cost:** A loop that polls the view within one transaction must call that function, as in PostgreSQL.
