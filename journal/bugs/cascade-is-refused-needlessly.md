# Two kinds of `CASCADE` were refused needlessly

**Found by:** testing, with random graphs of dependents beside PostgreSQL. Release 0.7.0 does the same.

**Cases:** `repairs/refused_cascade_in_a_circle.sql`

**How it showed:** A cascade got `54001` when it reached a view that reads a column of the view's own row type.
`DROP FUNCTION ... CASCADE` got `42P17` when a check and a generated column used a function that had since become volatile. Neither dropped anything.

**Cause:** The view and the column were each removed as the other's dependent, up to the limit on depth. To find the generated columns that read a dropped column, the drop bound their expressions, and binding asks that they be immutable.

**Fix:** A removal that is under way is not begun again. The drop goes by the columns that each stored expression records.
The same graphs showed a third kind: `0A000` at a field that a domain's default or check reads. The cascade now takes that domain or check along, as PostgreSQL's does.
In a circle, a user of the field whose own removal has begun no longer counts against the change.

**Test:** `long_lists::a_circle_of_a_view_and_a_column_is_dropped`, `a_generated_column_goes_with_a_function_that_has_become_volatile`, `a_circle_through_a_field_is_dropped` and `a_cascade_goes_on_through_domains_that_read_a_field`.

**Cost:** None.
