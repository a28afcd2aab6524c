# `CREATE TABLE AS` took no parameters

**Found by.** Testing.

**Cases.** `clients/create-table-as-parameters`

**How it showed.** It got `42P02` or `08P01`, and in 0.3.0 `0A000`, where PostgreSQL runs it.

**Cause.** DDL was given no parameters.

**Fix.** `Parse` plans the statement's query, as it does that of `DECLARE`, which gives the parameters their types. Each run plans it again with those
types.

**Test.** sql `parameters::a_table_can_be_made_from_a_query_with_parameters`.

**Cost.** The query is planned twice.
