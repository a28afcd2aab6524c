# An older snapshot read another table, by its search path or by an upsert

**Found by:** the audit of 0.8.0.

**Cases:** `audited/snapshot-falls-through-its-search-path`

**How it showed:** Others dropped or renamed `tenant.rate`, and a repeatable-read transaction silently read `public.rate`. An upsert read and changed the rows of a table that had taken another's name.

**Cause:** Two gaps in [the rule for swapped tables](snapshot-finds-a-swapped-table-empty.md). A plan asked what a name had stood for only if the relation that it found, or the schemas, were newer than its snapshot. And every insert was taken to read nothing.

**Fix:** A plan keeps the names that its search passed over, and each run at a snapshot asks whether that shows one of them. `ON CONFLICT` counts as a read. A view may replace a view only in a schema of the same name.

**Rejected:** Dating those names when the plan is made. A table that comes and goes afterwards leaves the plan valid, and a snapshot from in between would be misled. A date for each schema's last change of names would need a new stored record, which 0.8.0's nodes don't write during a roll.

**Test:** sql `old_snapshots::a_snapshot_does_not_fall_through_its_search_path` and `a_snapshot_cannot_upsert_into_what_has_taken_a_tables_place`.

**Cost:** Above read committed, one more read of the catalog for each schema that a statement passes over. The default path has none.
