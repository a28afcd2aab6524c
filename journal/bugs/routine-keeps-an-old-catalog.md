# A routine never saw a change of the catalog

**Found by.** Testing.

**Cases.** `applications/routine-keeps-an-old-catalog`

**How it showed.** A migration that checked `information_schema`, took an advisory lock and checked again ran twice.

**Cause.** The listing of the catalog lasted until the next statement was started, and a routine's queries start none.

**Fix.** Each query of a volatile routine marks the listing as outdated, and its next use brings it and the directory up to date. That covers `to_regclass`, `has_table_privilege` and the like.
The system tables show each statement one listing throughout, so a caller is not disturbed.

**Test.** sql `borrowed_snapshots::each_query_of_a_volatile_routine_sees_the_latest_catalog`, `borrowed_snapshots::a_query_keeps_its_catalog_while_a_routine_sees_a_later_one`.

**Cost.** Each such query or expression, `TG_RELID::regclass` included, reads the catalog's stamps.
