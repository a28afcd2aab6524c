# One damaged table kept an upgraded database from serving

**Found by:** tests of the operator's tools.

**Cases:** `t-tools/upgrade-never-serves-past-a-damaged-definition`, `t-tools/upgrade-never-serves-past-a-freed-value`

**How it showed:** A catalog block of unrelated tables was damaged, or a table with a checked index had a value that 0.2.0 had freed. 0.2.0 served all else.
After the upgrade every life ended with `XX001` or `40001`, and 0.2.0 no longer opened the folder.

**Cause:** The upgrade listed every definition, and stopped at any error but a few that it knew. [An earlier repair](damaged-table-stops-the-upgrade.md) had added one of those.

**Fix:** Each index is checked and rebuilt under a savepoint. Any error but the node's eviction undoes that, and sets the index aside, so `53200` does too.
Damaged definitions are passed over: the others are found from both ends of the catalog, and
by their names. The first life that can read them all repeats the checks.

A unique index that was both wrong and set aside could then let in a duplicate of an older row. It is now `Doubted`: a write that needs a new key in it gets
`55000` until `REINDEX`, while reads and deletes go on. That costs such a table its inserts meanwhile, even if the index was right.
`upgrade::a_wrong_unique_index_that_was_set_aside_lets_no_duplicate_in` shows it. An index that release 0.3.0 set aside looks like one of a failed
`CREATE INDEX CONCURRENTLY`, and stays as it is.

**Later:** A table whose definition becomes readable again is checked at its first use, which cli `leftovers::a_table_whose_definition_was_unreadable_at_the_start_is_checked_before_it_is_used` shows. The checks of a level [had a gap of their own](unvetted-index-misses-rows.md).

**Test:** cli `upgrade::a_damaged_definition_keeps_no_other_table_from_being_mended_and_served` and `a_value_that_an_earlier_release_freed_does_not_stop_the_upgrade`.

**Cost:** One more key in the catalog, while a definition is damaged. Each life then reads the definitions up to the damage when it starts.
