# Six real applications

**Problem.** Routines and triggers had met only our own tests. Would schemas that others wrote install, and work?

Each schema was installed unchanged on three nodes and on PostgreSQL 18.6. Steps went to the nodes in turn, and the transcripts were compared. Then `pg_dump`'s output was
compared, after PostgreSQL had restored and dumped each again, which evens out spelling. That left out `UNLOGGED`, `DEFAULT NULL` and the names of `NOT NULL` constraints, which Baton doesn't keep.

| Application | What ran | Differences |
| --- | --- | --- |
| pgledger | Its examples, and 300 concurrent transfers | One example needs `ltree`, and one PostgreSQL 18's `uuidv4()`. Those lines were left out. |
| procrastinate | Its workers, and 198 of its own tests | One test reads index statistics. |
| River | Its SQL to insert unique jobs, fetch and complete them. All its queries were prepared. | None |
| Blnk | Transfers modelled on its SQL, through its triggers. Its literal queries were prepared. | The wording of a syntax error |
| Kill Bill | Invoices and payments, in statements of ours | None |
| Fineract | 2,225 changesets through Liquibase, and journal entries in statements of ours | It skips its trigram indexes without `pg_trgm`. |

The Go and Java programs themselves were not run, since their libraries were not to be had. A second round came as near as it could:

| Application | What ran | Differences |
| --- | --- | --- |
| River | Its TypeScript implementation: the migrator, and 208 of its integration tests with their workers, through the proxy | At first all its maintenance failed, for want of `pg_stat_get_activity`. Now 201 pass. Seven need `xmin`, `pg_relation_filenode`, `pg_stat_xact_user_tables`, another `DateStyle`, or the names of a rebuild's leftovers. |
| Blnk | 132 statements from its source, of which 106 succeed | None |
| Kill Bill | 907 from its templates, of which 642 succeed | `DEFAULT NULL` is spelled otherwise. A parameter for a domain's column is described by the base type. |
| Fineract | 555 strings from its source, of which 71 succeed | None |

Those statements got made-up values by their parameters' types, so the rest fail alike on both servers. Fineract's withdrawal goes through JPA, and did not run.

These tools gave PostgreSQL's output on small projects, apart from a view's text: Django 5.2 (`migrate`, `test` also in parallel, `flush`, `inspectdb`), Rails 6.1 (`db:create`, `migrate`, `schema:dump`, `purge`, `schema:load`),
Prisma 8, Sequelize 6, TypeORM 1.1, Drizzle, and `pg_dump -j` and `pg_restore -j` of 15 and 18.

`pg_dumpall` of what the regression SQL leaves, 1,036 objects, restored and dumped the same again, but for a membership, whose `GRANTED BY` was refused. That is accepted now.

## What they needed

**Extensions** are catalog routines whose body names a built-in function. Making them always visible would have been less code, but schemas test for them, put them in a schema, and define
functions of the same names. This way privileges, dependencies and dumps came for free.

**Bit strings and addresses** are byte strings that sort as their values do. So rows, keys, hashing and comparison needed no new case.

**Unicode case** comes from ICU's tables in the program, and not from the C library, on which two nodes might disagree. A checksum test pins them. Up to U+1FFFF they differ from Debian 12's only
by the version of Unicode. A class such as `\w` makes a huge automaton over bytes, so such patterns read one byte for each class of characters.

**Event triggers** learn what a statement did by comparing the definitions that it stored with those that it replaced. Having each statement report itself would have touched them all, and missed cascades.

**Standard bodies** are recorded as views are. A view keeps old column names through aliases, but SQL has none for an `UPDATE`'s target, so those renames are refused.

**Constant calls.** pgledger calls an `IMMUTABLE` function that searches `pg_proc` before it makes any ID. PostgreSQL folds that into the plan. Baton listed the catalog for each transfer, which took about 3 ms beside
1 ms for all the rest (a debug build on a crowded machine). Folding into Baton's plans would be wrong, since sessions share them and such functions often read settings. So each session keeps the values.

## Leads

- In `scale`, with a debug build on a crowded machine, `has_schema_privilege` and `has_column_privilege` with arguments of 60 MB closed a bystander's connection.
- Arrays of two dimensions get `0A000`, which fails two of SQLAlchemy's dialect tests.
