# A `REVOKE` did not reach an open transaction

**Found by.** Testing

**Cases.** `guards/revoke-misses-open-transaction`

**How it showed.** After `REVOKE ALL` was acknowledged, a transaction that had used the table went on reading and updating it. Memberships and
`NOSUPERUSER` lagged in the same way.

**Cause.** The transaction kept the schema versions of its tables and of the directory, and `GRANT` waits for no reader or writer.

**Fix.** Each statement reads those versions again.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_right_that_is_revoked_is_lost_within_an_open_transaction`.

**Cost.** That of [new-foreign-key-not-enforced](new-foreign-key-not-enforced.md).
