# A serializable report got `40001` for a temporary table or a `NOTIFY`

**Found by:** testing.

**Cases:** `reported/read-only-report-gets-40001`, `replies/read-only-serializable-gets-40001`

**How it showed:** A read-only transaction failed at its commit whenever a row that it had read had changed.

**Cause:** Any stored row had the reads certified, and those two are stored as rows.

**Fix:** Only a write that another transaction can read does so. Temporary tables, notifications and receipts don't count. The catalog does.

**Test:** `crates/sql/tests/sessions/private_writes.rs`: `only_a_write_that_others_can_read_has_its_reads_certified`.

**Cost:** None.
