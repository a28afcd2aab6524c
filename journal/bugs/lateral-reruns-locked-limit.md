# A `LATERAL` filter of a locked batch took a new batch for each row

**Found by.** The tester of the drivers.

**Cases.** None.

**How it showed.** `UPDATE jobs ... FROM q, LATERAL (SELECT * FROM (SELECT ... LIMIT 3 FOR UPDATE) c WHERE c.g = q.g) c ...` changed 5 rows, where PostgreSQL changes 3.

**Cause.** A `LATERAL` input runs again for each outer row, and a lock passes over the rows that its statement has written. PostgreSQL merges such a plain subquery into the join.

**Fix.** If it only filters or widens one volatile subquery that has a `LIMIT` and reads no outer row, that one runs once, [as under an `EXISTS`](exists-reruns-locked-limit.md).

PostgreSQL too takes new batches under a `LATERAL` with a `LIMIT` of its own, and in a correlated scalar subquery or `IN`: both changed the same 5 and 300 rows. A batch that
is joined to another table inside the `LATERAL` still runs again, where PostgreSQL's plan decides. A batch in a `WITH` runs once everywhere.

**Test.** `crates/sql/tests/scripts/query_writes.sql`, from "A LATERAL subquery that only filters".

**Cost.** The batch is read to its end, and may take 64 MiB.
