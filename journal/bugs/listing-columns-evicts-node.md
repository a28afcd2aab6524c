# Listing a million columns evicted the node

**Found by.** Testing

**Cases.** `t-sql/listing-columns-evicts-node`

**How it showed.** With 1,200 tenants' schemas, a query of `information_schema.columns` held the worker for 3 to 10 s.

**Cause.** A system table's rows were made in one turn.

**Fix.** That table and `pg_attribute` are made 16 relations at a time, under the meter and with a yield in between. At first all the parts were kept before
any row was picked, so the case got `53200`. Now a statement keeps at most 128 MiB of them, and past that tests each part as it comes. The other system tables,
which have a few rows for each relation, are still made in one turn.

**Test.** `catalogs::half_a_million_columns_can_be_listed`. It gets `54000` if the rows are made in one turn, and `53200` if they are all kept.

**Cost.** Past 128 MiB, which is about 100,000 columns, each scan that names no table computes the rows again.
