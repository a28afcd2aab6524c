# An older snapshot finds a swapped table empty

**Found by:** tests of the core.

**Cases:** `snapshot-finds-a-swapped-table-empty`

**How it showed:** A repeatable-read report found no rows, and got no `40001`, after others had swapped or reloaded a schema, put a view in a table's place, or committed two renames apart. PostgreSQL does the same, but the manual promises the error.

**Cause:** A table denied its past only if it took a name that another relation had at that moment, in the same schema.

**Fix:** If a relation or the schemas have changed since a plan's snapshot, the plan asks what the name stood for at that snapshot.

**Test:** sql `old_snapshots::a_snapshot_cannot_read_what_has_taken_a_tables_place` and `a_plan_from_after_a_swap_does_not_serve_an_older_snapshot`.

**Cost:** A transaction whose snapshot is older than such a change makes plans of its own.
