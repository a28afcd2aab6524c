# The audit log missed DDL in routines

**Found by.** Tests of the change feed, `baton follow` and the audit log. No release had it.

**How it showed.** `TRUNCATE`, `GRANT` and `DROP TABLE` in a `DO` block left only `DO $1`, and a function that ran them left only its call.

**Cause.** A statement was entered only if it had an outline, which only a client's had. Within code, only queries were entered.

**Fix.** Code keeps the outline of each statement that is no query, and enters it as a `nested statement`, at the level that a bare one needs.

**Test.** `code_hides_no_other_statement` in `crates/proxy/tests/proxied/audit.rs`.
