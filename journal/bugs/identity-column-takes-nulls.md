# The stream named rows by a null key

**Found by:** the tester of the change feed.

**Cases:** `feed/identity-column-takes-nulls`

**How it showed:** After `REPLICA IDENTITY USING INDEX`, `DROP NOT NULL` on that index's column was accepted. Updates and deletes then named any of several rows by `email = NULL`, so a consumer changed the wrong one or none.

**Cause:** `NOT NULL` was tested once, when the identity was set. `DROP NOT NULL` guarded only the primary key.

**Fix:** The DDL gets `42P16`, as in PostgreSQL, also when it comes through a partitioned parent. `identity_index` tests the columns at each use, so a table that 0.9.0 left so counts as `FULL`. What 0.9.0 has streamed can't be mended.

**Test:** `feed_keys.rs` in `crates/sql/tests/sessions`. The planted `identity-may-take-nulls` makes a table as 0.9.0 did.

**Cost:** None known. Speed was not measured.
