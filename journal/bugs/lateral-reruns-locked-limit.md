# A `LATERAL` filter of a locked batch took a new batch for each row

**Found by.** Tests of the drivers.

**Cases.** `t-final/lateral-reruns-sorted-batch.sql`, from tests of the first fix.

**How it showed.** `UPDATE jobs ... FROM q, LATERAL (SELECT * FROM (SELECT ... LIMIT 3 FOR UPDATE) c WHERE c.g = q.g) c ...` changed 5 rows, where PostgreSQL changes 3.

**Cause.** A `LATERAL` input runs again for each outer row, and a lock passes over the rows that its statement has written. PostgreSQL merges such a plain subquery into the join.

**Fix.** If it only filters, widens or joins a volatile subquery that has a `LIMIT` somewhere in it and reads no other row, that one runs once, [as under an `EXISTS`](exists-reruns-locked-limit.md).

PostgreSQL too takes new batches under a `LATERAL` with a `LIMIT` of its own, and in a correlated scalar subquery or `IN`: both changed the same 5 and 300 rows. The first fix
missed a batch that was sorted, or joined to another table, where one update changed all 30 rows for PostgreSQL's 3. A batch in a `WITH` runs once everywhere.

**Test.** `crates/sql/tests/scripts/query_writes.sql`, from "A LATERAL subquery that only filters".

**Cost.** The batch is read to its end, and may take 64 MiB. It can thus raise an error from a row that an outer `LIMIT` spares in PostgreSQL.
