# A `WITH` in a correlated subquery locked new rows at each run

**Found by.** Tests of the drivers.

**Cases.** `exists-with-reruns-locked-limit`

**How it showed.** `DELETE FROM jobs WHERE EXISTS (WITH b AS (SELECT id FROM jobs ... LIMIT 3 FOR UPDATE SKIP LOCKED) SELECT FROM b WHERE b.id = jobs.id)` emptied the table, where
PostgreSQL deletes 3 rows. The same went for a scalar subquery, an `IN`, a `LATERAL` input, a view and a recursive term, and for `random()` or `nextval` in place of the lock.

**Cause.** A `WITH` kept its rows for one run of the query that it heads. PostgreSQL keeps them for the statement, unless they depend on an outer row. [The earlier fix](exists-reruns-locked-limit.md)
covered only an `EXISTS` without a `WITH`.

**Fix.** If anything in or under a subquery's `WITH` is volatile, the binder moves those of its queries that read no outer row to the statement's own `WITH`. They still run only as far as they are read.

What is volatile and stands directly in a correlated subquery still runs again, as it does in PostgreSQL's subplans.

**Test.** `crates/sql/tests/scripts/query_writes.sql`, from "A WITH that reads no outer row". 2,497 generated nests of `WITH`s also gave PostgreSQL's answers.

**Cost.** Their rows are kept until the statement ends. They count towards its limit of about 200 `WITH` queries.
