# The upgrade gave up on a table at an error that said nothing about its rows

**Found by.** Reading the repairs of 0.5.0.

**Cases.** None.

**How it showed.** A node that had no room for a moment at its first start made a sound check `NOT VALID`, or set a sound unique index aside. It would also have left a
generated value out of date.

**Cause.** Each step was tried once, and any error but an eviction or a full disk was its verdict.

**Fix.** A step is repeated after a shortage, a rollback or a failed read, 1, 2 and 4 s later. One upgrade's steps share those three pauses.

An error that outlasts them still gets the old verdict, with its cause in the log. To fail the upgrade instead would let one damaged block, or one row that is too large for
the node, [keep the whole database from serving](one-table-stops-the-upgrade.md), with no release left that opens it.

**Test.** `crates/sql/tests/no_room.rs`: `an_upgrade_outlasts_a_short_lack_of_room`, and `a_lasting_lack_of_room_keeps_no_upgraded_node_from_serving`.

**Cost.** With a lasting error, the first start takes 7 s and up to three readings of that table longer.
