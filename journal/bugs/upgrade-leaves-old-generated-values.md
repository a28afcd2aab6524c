# An upgrade left generated values and checks as an earlier release had computed them

**Found by.** The changelog of 0.4.0, which said so, and gave no way to find or mend them.

**Cases.** None. `tests/cli/leftovers/make` has the statements.

**How it showed.** `WHERE is_high` missed a row for which the column's expression was true. A dump holds no generated values, so loading it gave others. A check was
called valid though old rows failed it, and so its dump did not load.

**Cause.** 0.4.0 changed the order of `"char"`s and the meaning of a `CASE` of rows, as 0.2.0 had changed two zones and `ROW(t.*)`. The upgrades looked only at indexes.

**Fix.** The upgrade reads each table with such an expression. It updates the rows whose generated values differ, under the table's constraints, and makes a check
`NOT VALID` if rows fail it, so that a dump adds it after them. It logs both.

If the new values would break a constraint, or a foreign key may refer to the column, the table's rows stay as they are, and the log names the table and the cause.
Only their owner can choose between two rows, or accept what `ON UPDATE SET NULL` would do.

**Test.** `tests/cli/leftovers.rs`: the two about generated values, and `a_check_that_old_rows_now_fail_is_not_valid`.

**Cost.** The first start reads each such table once for its generated columns and once for each suspect check, before any node serves. A `CASE` counts only if its
operand has a parenthesis, and a zone only if it is `MSK` or `SGT` or may come from a column.
