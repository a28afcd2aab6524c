# An upgrade left an index that disagreed with its table

**Found by.** The list of known issues

**Cases.** `known/upgrade-leaves-a-wrong-index`

**How it showed.** After an upgrade from 0.1.0, an index on a time in the zone `MSK` missed its rows, and a unique one took duplicates. Only the
changelog said to run `REINDEX`.

**Cause.** The meaning of that zone, of `SGT` and of `ROW(t.*)` had changed, and 0.1.0 kept an index's entries when a column became `timestamptz`. The
upgrade rebuilt nothing.

**Fix.** The first node to start checks each index that may be affected against its table, and rebuilds it if they differ. A new record in the catalog
says that this is done, so it also happens once in a database that 18f433c has upgraded. If the wrong index has let duplicates in, they stay: the
index is filled as far as it can be, refuses new ones, is read by no query, and is named in the log.

**Test.** `tests/cli/upgrade.rs`: `an_index_whose_expression_has_changed_its_meaning_is_rebuilt` and
`duplicates_that_such_an_index_let_in_are_all_shown_and_no_more_are_taken`.

**Cost.** The first start reads each table with such an index before any node serves. Not measured. The catalog has one more record, which earlier
programs ignore.
