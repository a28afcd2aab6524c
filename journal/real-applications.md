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

The Go and Java programs themselves were not run.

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

From PostgreSQL's regression suite, of which 20,358 statements now succeed alike (17,034 before routines). 453 differ that `excused.txt` doesn't list yet, most of them plans that a function returns.

- `name(f())`, for a field of a function's result, gets `42883` and not `0A000`. `LIKE` of a composite type gets `42809`.
- An event trigger for `CREATE TABLESPACE` gets `42601` and not `0A000`.
- One connection was lost, in a statement that terminates every session of the first superuser, which there includes its own.
- In `scale`, with a debug build on a crowded machine, `has_schema_privilege` and `has_column_privilege` with arguments of 60 MB closed a bystander's connection.
- procrastinate's tests call `pg_stat_force_next_flush`, which Baton lacks.
