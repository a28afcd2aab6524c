# A `"char"` above 127 sorted before the letters

**Found by.** Tests of values, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** `'\200'::"char" > 'a'` was false. Sorts, ranges, `greatest`, arrays and records agreed with that.

**Cause.** A `"char"` is held and stored as its text, which for those bytes is an escape, and values were compared without their types.

**Fix.** Rows and keys stay as they are, since they still tell which values are equal. Whatever asks for the greater goes by the byte: `Type::compare`
in operators, aggregates and records, and a sort key of its own in `ORDER BY`. The planner takes no range or order from an index on such a column. An
index whose expression or predicate compares `"char"`s may hold other rows now, so the first node to start checks those, and rebuilds any that
disagrees with its table.

**Test.** `crates/sql/tests/scripts/char_order.sql`, and `upgrade::definitions_of_release_0_3_still_answer_rightly`, which opens a backup of 0.3.0.

**Cost.** A range or an order of a `"char"` column is no longer served by its index. The catalog has one more key, `j`, which says that the check is
done.
