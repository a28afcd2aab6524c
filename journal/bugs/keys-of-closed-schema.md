# `baton_hot_rows` showed keys in a schema that the role may not use

**Found by:** tests of guards.

**Cases:** `guards/hot-rows-show-closed-schema`

**How it showed:** After `REVOKE USAGE ON SCHEMA`, a role with `SELECT` on a table there still saw its keys, in `baton_lock_waits` too.

**Cause:** `describe_row` checked the table alone.

**Fix:** It checks the schema too.

**Test:** `a_role_sees_no_key_in_a_schema_that_it_may_not_use` in `crates/sql/tests/sessions/roles.rs`.

**Cost:** None known. Speed was not measured.
