# A custom setting was unknown again after `SET LOCAL`

**Found by:** tests of values and of sessions, as a lead.

**How it showed:** After a transaction that had set `app.tenant` locally, or had rolled back, `current_setting` gave `42704`, or NULL with
`missing_ok`. PostgreSQL gives an empty string.

**Cause:** The name went with its value.

**Fix:** The name stays, with an empty value, and counts toward the session's 1,000 settings.

**Test:** The end of `crates/sql/tests/scripts/settings.sql`.

**Cost:** None known. Speed was not measured.
