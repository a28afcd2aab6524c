# A re-check matched a new row with a subquery's old rows

**Found by:** tests of the fixes to rows, locks and definitions. It was a lead: 33 of 1,103 schedules differed from PostgreSQL.

**Cases:** None.

**How it showed:** `DELETE FROM t WHERE v IN (SELECT v FROM u)` waited for a transaction that changed `t.v` from 10 to 11 and deleted 11 from `u`. It then deleted the row, and returned 11. No schedule gives that in PostgreSQL. `EXISTS`, `NOT EXISTS` and `ANY` had the same fault.

**Cause:** Read committed's re-check ran the subquery again, for the newest version but at the statement's snapshot. PostgreSQL makes a join of it, and keeps the row that had matched.

**Fix:** `planner/matched.rs`. Where PostgreSQL would make a join, one row of the subquery must match both versions, and a `NOT EXISTS` that held still holds. Of several rows that matched, PostgreSQL keeps whichever its plan met first, and here any will do.

The fix at first also took `= ANY (ARRAY(SELECT ...))`, conditions that folding had freed from an `OR`, and an `EXISTS` with a `WITH`, with no `FROM` or with a correlated one, for joins. That skipped rows which matched, and kept some that did not. Tests of the fixes to sessions found it (`recheck-skips-a-row-that-matches`), and a subquery now counts only as it was written.

Three forms were still run again in 0.3.0, and are fixed too. An `EXISTS` over one subquery had its conditions merged with that one's, so the binder now notes whether a `FROM` is correlated. A correlated subquery could not be pointed at the earlier row, and now runs with that row's values in its slots (`SubqueryUse::known_as`). An `EXISTS` or `IN` within an `EXISTS` that reads only the outer row is now a join of its own.

Tests of the drivers found more (`recheck-of-grouped-exists`). An `EXISTS` with a plain `GROUP BY` or with `LIMIT ALL` is now a join. One whose `FROM` has an unused correlated column, and an `IN` over a `UNION ALL` of constants, no longer are. Its `(id, k) <= ANY (SELECT id, k FROM t)` has several rows that match, so PostgreSQL's answer depends on its plan, and that difference stays.

That is no bug. Baton keeps the row if one row of the subquery matches both versions, and PostgreSQL does if its plan meets that row first. A generator ran 5,600 schedules on both, of which 3,684 waited. 75 differed, 23 of them with that very condition, and PostgreSQL gave Baton's answer to each of the 75 once its tables' rows were stored in another order, or its plan was a nested loop.

A test had once seen a re-check's subquery show a row newer than the snapshot. In those schedules a third session also committed during the wait, and none showed that. The generator waits until `pg_stat_activity` shows the statement blocked. A statement that starts late gives the same appearance to a script that only sleeps.

**Test:** `crates/sql/tests/sessions/rechecks/subqueries.rs`, whose answers were checked on PostgreSQL 15. The test's generator then gave 311 schedules with no difference.

**Cost:** As in PostgreSQL, a row that goes from one match to another during the wait is now passed over. An `EXISTS` in a locking statement is planned once more.
