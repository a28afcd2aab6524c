# The `RETURNING` of a `WITH` that nobody read was not computed

**Found by:** tests of values, as a lead.

**How it showed:** `WITH added AS (INSERT ... RETURNING 1 / a) SELECT 1` stored its rows, where PostgreSQL fails with `22012`.

**Cause:** The rest of a `WITH` that writes was run to its end, but without its columns.

**Fix:** They are computed for each row.

**Test:** `crates/sql/tests/scripts/query_writes.sql`, from "The RETURNING of a WITH".

**Cost:** None known. Speed was not measured.
