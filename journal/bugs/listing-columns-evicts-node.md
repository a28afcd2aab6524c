# Listing a million columns evicted the node

**Found by.** The tester of `t-sql`

**Cases.** `t-sql/listing-columns-evicts-node`

**How it showed.** With 1,200 tenants' schemas, a query of `information_schema.columns` held the worker for 3 to 10 s.

**Cause.** A system table's rows were made in one turn.

**Fix.** That table and `pg_attribute` are made 16 relations at a time, with a yield and a check for room in between. The other system tables, which have a few rows
for each relation, are still made in one turn. The case now gets `53200` from the limit on kept rows, since all schemas' rows are made before one is picked.

**Test.** Only the case. The project's suites have no catalog that large.

**Cost.** None that was measured.
