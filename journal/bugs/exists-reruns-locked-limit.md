# An `EXISTS` over `LIMIT 3 FOR UPDATE` changed the whole table

**Found by.** Tests of the clients.

**Cases.** `exists-reruns-locked-limit`

**How it showed.** `UPDATE jobs ... WHERE EXISTS (SELECT FROM (SELECT id FROM jobs ... LIMIT 3 FOR UPDATE SKIP LOCKED) b WHERE b.id = jobs.id)` changed 297 rows, where
PostgreSQL changes 3. The work on the fix found its kin: with `ORDER BY random() LIMIT 100` each row met another sample, and a locked row without any `LIMIT` matched nothing once
the statement had written it.

**Cause.** A correlated subquery that locks rows or is otherwise volatile ran again for each outer row, and a lock passes over the rows that its statement has written.
PostgreSQL makes a join of such an `EXISTS`, and so reads its `FROM` once.

**Fix.** If only its `FROM` is volatile, and only its `WHERE` is correlated, the binder makes that `FROM` a subquery of its own (`read_source_once`). That runs once for
the statement, re-checks included.

**Test.** `crates/sql/tests/scripts/query_writes.sql`, from "An EXISTS reads its FROM once", and `rechecks::subqueries::a_recheck_does_not_take_another_batch_of_locked_rows`.

**Cost.** Such a `FROM` is read to its end and kept in memory, within the limits of an array. It locks all of its rows, as PostgreSQL's hash join does, and no longer only
those that match.
