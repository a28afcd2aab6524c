# Two kinds of `CASCADE` are refused needlessly

**Found by:** the tester of `repairs`, with random graphs of dependents beside PostgreSQL. Release 0.7.0 does the same.

**Cases:** `repairs/refused_cascade_in_a_circle.sql`

**How it showed:** A cascade got `54001` when it reached a view that reads a column of the view's own row type.
`DROP FUNCTION ... CASCADE` got `42P17` when a check and a generated column used a function that had since become volatile. Neither dropped anything.

**Cause:** By the notices, the view and the column are each removed as the other's dependent, up to the limit on depth. The second error is not traced.

**Fix:** Open. Both are older than the work list, and lose nothing.

**Test:** `long_lists::a_circle_of_a_view_and_a_column_is_dropped` and `a_generated_column_goes_with_a_function_that_has_become_volatile`, both expected to fail.
