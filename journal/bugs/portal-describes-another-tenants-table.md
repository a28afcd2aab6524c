# A portal was described with the table of its last plan

**Found by:** the tester of plans, from [an older bug's file](moved-statement-describes-another-table.md).

**Cases:** `plans/portal-describes-another-tenants-table`

**How it showed:** After `SET search_path`, a prepared statement's first result had the new tenant's rows, and the OID of the last tenant's table. A table that had been replaced did the same.

**Cause:** A `Bind` with its `Execute` behind it leaves the check of its plan to that, and the `Describe` comes between them.

**Fix:** The description is still in the buffer when the plan is checked, so it is written again if the plan has another shape. Checking at `Bind` would have cost each payment's statements a second check.

**Test:** `a_portal_describes_the_table_that_its_rows_come_from` in `crates/proxy/tests/proxied/readings.rs`.

**Cost:** One comparison for each statement.
