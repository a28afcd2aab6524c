# An upgrade left generated values and checks as an earlier release had computed them

**Found by.** The changelog of 0.4.0, which said so, and gave no way to find or mend them.

**Cases.** None. `tests/cli/leftovers/make` has the statements.

**How it showed.** `WHERE is_high` missed a row for which the column's expression was true. A dump holds no generated values, so loading it gave others. A check was
called valid though old rows failed it, and so its dump did not load.

**Cause.** 0.4.0 changed the order of `"char"`s and the meaning of a `CASE` of rows, as 0.2.0 had changed two zones and `ROW(t.*)`. The upgrades looked only at indexes.

**Fix.** The upgrade reads each table with such an expression. It updates the rows whose generated values differ, under the table's constraints, and makes a check
`NOT VALID` if rows fail it, so that a dump adds it after them. It logs both.

If the new values would break a constraint, or a row refers to an old one, the table's rows stay as they are, and the log names the table and the cause. 0.5.0 also left them
if a foreign key merely could refer to the column. The update now runs as if every such key said `RESTRICT`.

**No statement gets such a value,** before the check or after a refusal. The binder puts the expression in the column's place. Where a foreign key may refer to the column, a wrong value gives `55000`, since the right one would silently lose the row's children. A trigger's `OLD` still has the stored value.

What is stored can't be mended without taking something from the owner. Where two rows come to share a key, or one fails a check, a row or the constraint would have to go.
Where a child refers to the old value, `NO ACTION` forbids the update, and `SET NULL` or `SET DEFAULT` would erase which parent it had. `CASCADE` would rewrite values that the
application stored, in a table whose own indexes may not have been mended yet. A parent whose triggers are disabled is left too, since nothing looks for its children.

**Test.** `tests/cli/leftovers.rs`: those about generated values and keys, and `a_check_that_old_rows_now_fail_is_not_valid`.
Also sql `rolls::no_statement_gets_an_earlier_releases_generated_value`.

**Cost.** The first start reads each such table once for its generated columns and once for each suspect check, before any node serves. In a check, a `CASE` counts only if its
operand has a parenthesis, and a zone only if it is `MSK` or `SGT` or may come from a column.
