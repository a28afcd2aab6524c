# An `EXECUTE` with a row limit stops early

**Found by:** tests of drivers.

**Cases:** `drivers/execute-with-a-row-limit-stops-early`.

**How it shows:** asyncpg's `fetchval("EXECUTE pay_all")` succeeded with one invoice of five paid.

**Cause:** The portal's row limit suspended the prepared query. PostgreSQL runs any statement but a query to its end.

**Fix:** An `EXECUTE` whose query may have effects runs to its end. Its portal keeps its further rows for the next `Execute`.

**Tests:** sessions `portals::a_row_limit_does_not_stop_the_query_of_an_execute_statement`.

**Cost:** The kept rows may take 64 MiB, so a longer `EXECUTE` of that kind that is fetched in pieces now gets `54000`. The query itself, or a cursor, has no such limit.
