# Leads about limits, large values and long turns

| Lead | What became of it |
| --- | --- |
| `regexp_replace` over 20 MB, a `regclass` or `oidvector` of 60 MB, and many scans of a huge partial index evict the node. | Fixed by [the meter](statements-hold-their-worker.md). `baton-compare scale` has each. |
| An answer between nodes passes the largest frame. | Fixed with [pg-locks-evicts-node](pg-locks-evicts-node.md). |
| Settings add up. | Fixed: [settings-have-no-size-limit](settings-have-no-size-limit.md). |
| A session's first 32 prepared statements add up. | By reading, one of over 256 tokens asks for room when it is parsed, so the rest come to 8 MiB a session at most. |
| A library's panic in the binder, an aggregate or DDL aborts the node. | The first two are now pure regions, where it is contained. DDL changes shared state, so there it must stop the node. No trigger is known. |
| A contained panic logs data. | Fixed: [contained-bug-logs-data](contained-bug-logs-data.md). |
| Any role can hold the directory's lock. | Left: see [the leads in DDL](leads-ddl.md). |
| Any role may set `deadlock_timeout`, `RETURNING tableoid` needs no `SELECT`, and two views of `information_schema` show more than PostgreSQL's. | Fixed: [small-gaps-in-rights](small-gaps-in-rights.md). |
| `SEQUENCE NAME` ignores a schema. | Fixed with [small-gaps-in-the-catalogs](small-gaps-in-the-catalogs.md). PostgreSQL 15 refuses it too. |
| 60,000 keys of 1,700 bytes with a common start load very slowly. | Not tried again since [the tree's height was fixed](tree-grows-past-255-levels.md). |
| A sound tree is reported as damaged when a link is posted. | A descent now renews its stale hints first. |
| A longer history evicts the node. | Fixed with [old-snapshot-holds-its-worker](old-snapshot-holds-its-worker.md). |
| A conditional `UPDATE` by key gets `40001` if a big value is freed under it. | Ruled out by reading: `Statement::get` then takes a snapshot and reads again. |
| An index scan fetches 64 huge rows at once, and gets a needless `53200`. | The error was not reproduced. A batch now shrinks to about 16 MiB of rows like the last ones: `query_limits::an_index_scan_fetches_few_huge_rows_ahead`. The first batch has 4 rows, or as many as a `LIMIT` asks for, up to 64. |
| A full cell asks only about its first locker. | Fixed: [full-cell-waits-for-the-dead](full-cell-waits-for-the-dead.md). |
