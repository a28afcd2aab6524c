# An upsert took a NULL for a conflict, and overwrote a row

**Found by:** testing.

**Cases:** `values/wrong_upsert_with_null_overwrites_row.sql`

**How it showed:** `ON CONFLICT (email) DO UPDATE` with a NULL email and a primary key that was taken overwrote that row, where PostgreSQL gives `23505`.

**Cause:** An entry with a NULL ends in its row's key, so it equalled the other row's entry.

**Fix:** An index in which the row has a distinct NULL is no arbiter for it.

**Test:** `crates/sql/tests/sessions/rechecks/taken_keys.rs`: `a_null_conflicts_with_nothing_even_if_the_primary_key_is_taken`.

**Cost:** An arbiter's expressions are computed twice. Not measured.
