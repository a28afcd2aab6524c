# Huge functions lock everybody out of the catalog

**Found by:** testing.

**Cases:** `strain/large-functions-lock-out-the-catalog`

**How it showed:** After one role had made 50 functions of 7 MB, every drop and every query of `pg_class` got `53200`, also after a restart.

**Cause:** `Access::list` held every definition whole, and every drop and every `regclass` needs that list.

**Fix:** A list has a definition only in outline if its record has 1 MiB or more, or once the process's lists hold an eighth of the memory for work (`crates/catalog/src/outline.rs`).
That covers bodies, comments, views and wide tables alike. An outline notes which objects its definition uses, so DDL reads only the possible dependents whole, one at a time.
A system table reads whole definitions one at a time too, at the list's snapshot, and passes on the rows that it has no room to keep. `DROP DATABASE` no longer holds all of its tables either.

Outlines still take memory for each name, and so does an upgrade from 0.6 or earlier for each whole relation.
One statement that names more large definitions than fit, such as `GRANT ... ON ALL TABLES`, gets `53200`.

**Test:** Its case, `test_the_catalog_can_be_read_beside_more_definitions_than_fit`, and `sessions/outlines.rs`, which compares the system tables and many kinds of DDL with and without outlines.

**Cost:** Where a list has outlines, a query of the catalog takes a snapshot, which its transaction may keep until it ends, and decodes each outlined definition whose details it shows.
