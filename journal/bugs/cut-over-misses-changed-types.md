# The cut-over missed changes of types, bounds and options

**Found by.** Tests of the change feed, `baton follow` and the audit log. No release had it.

**How it showed.** `--finish` succeeded after a composite's field was dropped and added again on the source, or two swapped names, which gave other answers on the target. It also missed a partition's bound, a sequence's step and the place of an enum's label.

**Cause.** A table's version had those of the enums that it holds, but not of the composites. The outline of a schema had little more than names.

**Fix.** The version covers the fields of every type that a table holds. The outline has the order of columns and labels, and each property that both sides print alike. The manual lists what it still lacks.

**Test.** `test_the_schemas_differ_by_any_property` and `test_changes_that_were_undone_are_noticed` in `tests/clients/test_follow_ddl.py`.
