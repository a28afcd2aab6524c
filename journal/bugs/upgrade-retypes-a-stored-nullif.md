# An upgrade changed the type of a stored `NULLIF`

**Found by:** tests of SQL.

**Cases:** `upgrade-retypes-a-stored-nullif`

**How it showed:** A view that 18f433c had made with `NULLIF(day, moment)` gave a `date` under a `timestamp` column, and counted as broken.
A generated column refused every insert. No release had the bug.

**Cause:** [The new rule for `NULLIF`](nullif-changes-type.md) applied to old text too.

**Fix:** A new definition marks each `NULLIF` that follows the new rule. One with no mark keeps the wider type, and is shown with a cast to
it. Likewise, old text keeps what its `schema.table` meant.

**Test:** `a_stored_nullif_keeps_the_type_that_its_release_gave_it` in `tests/cli/upgrade.rs`, on a backup of each release, and `a_stored_name_with_a_schema_keeps_the_alias_that_it_stood_for`.

**Cost:** A definition with such a mark can't be read by an earlier release.
