# A cascade left out an index that was built while it waited

**Found by.** Testing

**Cases.** `races/cascade-skips-new-index`

**How it showed.** A cascading `DELETE` or `UPDATE` waited for `CREATE INDEX` on the child, and then left that index alone, which stayed wrong for
good. A foreign key to the child that was added meanwhile was not enforced.

**Cause.** `Settler::settle` read the child's definition under `ROW SHARE`, then waited for `ROW EXCLUSIVE`, and discarded the definition that this
gave.

**Fix.** It acts on the definition that it gets with the stronger lock. `baton check` names an index that was damaged so, and `REINDEX` mends it.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_cascade_that_waited_for_ddl_on_the_child_obeys_it`.

**Cost.** None.
