# Several databases

**Problem.** Django's and Rails's test runners connect to `postgres`, create a database, copy it and drop it.

| Option | Verdict |
| --- | --- |
| A database as a set of schemas, with OIDs that are unique in the cluster | Reasoned only. A copy would have to renumber everything, and OIDs lie in stored constants and in users' `regclass` columns. Every list would need a filter. |
| A root tree for each database | Reasoned only. The transaction layer treats the one root tree specially, and an earlier release's cluster would need a migration to get `postgres`. |
| **A prefix in the one root tree, and copies that keep their OIDs** (f031be76) | Chosen. The first database has no prefix, so nothing is migrated. An empty database has no record at all. |

Since OIDs repeat, a lock's number has the database in its upper half. Roles and databases keep one lock for all. Caches of definitions and plans are per database.

All directories share one lock. A second would have added a lock to every statement. A change in one database makes the others read their directory again, but they keep their plans if it is equal.
The price is that a superuser's open change of a role or a schema holds up such changes in other databases.

A copy goes row by row through the loader, on one worker. That suits test runners, and was not tuned for large templates.

`pg_dumpall` lists `CREATEROLE` for a superuser, which Baton refused when it read the dump back. It is now accepted after `SUPERUSER`, which implies it.
