# A condition took a view's column past the view's own guard

**Found by:** tests of [the fix that writes such columns out](guarded-column-of-a-view-fails.md). It is in no release.

**How it showed:** A view divided by a quantity, and kept zeros away by a join or by `= (SELECT ...)`. `WHERE gross > 1` on it got `22012` if the column had over 12 parts. PostgreSQL and 0.7.0 answer.

**Cause:** The column was written into the condition, which then moved down to the scan, ahead of joins and subqueries. The planner by itself moves only short columns.

**Fix:** A column is written into a condition only if all of its subquery's guards are sure to come first, or if it is short and lies in a `CASE`.

A short column still moves as it did in 0.7.0. The manual says that conditions may be tested in another order.

**Test:** sql `scripts::query_computed_columns`.

**Cost:** Such a column is written out only in [a second round](guarded-column-of-a-view-fails.md), so its condition narrows no scan.
