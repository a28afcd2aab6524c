# One failed read made the upgrade empty a right index

**Found by.** Tests of the operator's tools and of the fixes to storage.

**Cases.** `upgrade-guts-a-unique-index`

**How it showed.** A block could not be read for a moment at the first start. The upgrade filled its table's unique index anew only up to
that block, and duplicates were then accepted. No release had it.

**Cause.** [Damage](damaged-table-stops-the-upgrade.md) was taken for a disagreement of the index.

**Fix.** If its table can't be read to the end, the index keeps all its entries and goes on refusing duplicates. Since it may be wrong, no
query uses it, and the log says to run `REINDEX`.

**Test.** `tests/cli/upgrade.rs`: `a_unique_index_keeps_its_entries_if_its_table_could_not_be_read`.

**Cost.** Until that `REINDEX`, an upsert can't name the index.
