# The upgrade left indexes wrong whose expressions were not on its list

**Found by.** Tests of upgrades.

**Cases.** `upgrade-misses-other-changed-expressions`

**How it showed.** A unique index on `right(s, n)`, `s::xid` or an ISO basic interval that 0.1.0 or 0.2.0 had filled stayed valid, missed its rows, and took duplicates.

**Cause.** The upgrade checked only expressions whose text suggested one of the known changes of meaning. Repairs of single functions had changed others.

**Fix.** It checks every index with an expression or a predicate, and every generated column. A new key `l` in the catalog makes it do so once for any earlier folder, also one that 0.5.0
has made or upgraded, and even if that had to pass over some tables.

Checks are still chosen by their text. No answer rests on one, and to test all would read nearly every table, and void those that name the present time.

**Test.** `tests/cli/leftovers.rs`: `every_index_and_generated_column_is_checked_whatever_its_expression`.

**Cost.** The first start reads a table once for each such index and once for its generated columns, before any node serves.
