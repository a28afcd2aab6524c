# An update can't return the parameter that it stores in a `varchar`

**Found by:** a tester of queries and their plans.

**Cases:** `plans/returned-parameter-is-refused.sql`

**How it showed:** `UPDATE account SET code = $1 RETURNING $1` got `42P08` where `code` was a `varchar` or a `char`. PostgreSQL runs it. 0.8.0 refused it too.

**Cause:** Inferred. PostgreSQL settles a bare parameter in `RETURNING` as `text` before it reads `SET`. `change` in `crates/query/src/bind/change.rs` takes the two uses for a conflict.

**Fix:** Open, and not yet tried. Baton should bind them in PostgreSQL's order.

**Test:** `sql/returned-parameter-is-refused.sql` in `tests/cases` is expected to fail.
