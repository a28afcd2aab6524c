# A portal that had failed seemed finished

**Found by.** Testing.

**Cases.** `clients/failed-portal-ends-early`

**How it showed.** After a failed or refused `Execute` and `ROLLBACK TO`, the next gave `SELECT 0`, so the client silently missed
rows. A failed cursor was gone, with `34000`, and a failed `Bind` left the older unnamed portal.

**Cause.** `execute` marked the portal finished before it ran, and before it checked for a failed block.

**Fix.** It checks first. A portal or cursor that fails gives `55000` until it is closed, and a `Bind` ends the unnamed portal
first.

**Test.** sql `endings::a_portal_that_has_failed_gives_no_more_rows_and_does_not_seem_finished`,
`a_cursor_that_has_failed_can_only_be_closed` and `a_bind_that_fails_ends_the_unnamed_portal`.

**Cost.** None.
