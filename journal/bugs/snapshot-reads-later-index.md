# A snapshot read an index whose migration committed after it

**Found by.** Testing

**Cases.** `races/snapshot-reads-later-index`

**How it showed.** A migration updated rows and built an index. A snapshot from before its commit later read through that index: sums missed rows, or
it got `XX001`.

**Cause.** The index counted as complete from the time of its load, but held the migration's uncommitted rows, with no stamps.

**Fix.** A loaded tree is readable from its creator's commit on. That time was stored already, as the commit of the tree's row among the owned trees,
and a flag in that row's value now asks for it. A node learns it when it loads the table's definition, and raises the index's `complete_since` to it.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `a_snapshot_from_within_a_migration_does_without_its_index`.
The simulator now runs such migrations: with the repair taken out (`rule-21-tree-read-before-its-birth`), 10 of its first 30 seeds failed.

**Cost.** Loading a definition reads one more row for each of its trees, and each read of a leaf compares one more timestamp. Not measured. No format
changes: the row's value was empty, and is ignored by earlier programs.
