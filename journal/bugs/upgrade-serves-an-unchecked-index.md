# A table that the upgrade had passed over was served with its wrong index, or never again

**Found by.** Tests of the operator's tools.

**Cases.** `upgrade-serves-an-unchecked-index` and `upgrade-leaves-definitions-unbound`.

**How it showed.** A block of the catalog could not be read for a moment at the first start. Afterwards its 25 tables missed rows by their indexes, and took duplicates,
until some node restarted. If they came from 0.1.0, they got `42P17` for good.

**Cause.** The upgrade [passes over](damaged-table-stops-the-upgrade.md) definitions that it can't read. It was repeated only when a life began, and only if all of them
could be read by then. The repeat bound no table's expressions.

**Fix.** It now notes which relations it did check (`catalog/src/checked.rs`). Any other older table that has an expression gets `55000`, and that makes the node repeat the
upgrade for whatever can now be read. Each upgrade binds whatever is still unbound, which also mends what 0.4.0 left so.

**Test.** `tests/cli/leftovers.rs`, from `with_late_table` on.

**Cost.** Statements on such a table fail from the first one until the repeat has locked it, about 0.2 s later, and then wait for its check. The catalog has a key `v`
for as long as some definition is unchecked.
