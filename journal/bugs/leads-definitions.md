# Leads about definitions, snapshots and index builds

| Lead | What became of it |
| --- | --- |
| A table that is created, filled and given its key in one transaction shows early. | Fixed with [snapshot-sees-half-a-migration](snapshot-sees-half-a-migration.md). |
| A rewrite after earlier DDL shows its own transaction half of another's commit. | Fixed with [migration-misreads-own-index](migration-misreads-own-index.md). |
| `TRUNCATE` shows an older snapshot an empty table. | Fixed with [snapshot-finds-rewritten-tree-empty](snapshot-finds-rewritten-tree-empty.md). |
| A prepared insert that waited lands in a renamed schema. | Fixed with [waiter-uses-renamed-schema](waiter-uses-renamed-schema.md). |
| `VALIDATE` of a check gets `40001` beside big values, and `Store::list` scans with no snapshot. | Both now read at one snapshot: [validation-misses-new-label](validation-misses-new-label.md), [regclass-names-old-relation](regclass-names-old-relation.md). |
| `snapshot_is_current` holds its worker. | Fixed with [builds-and-checks-hold-their-worker](builds-and-checks-hold-their-worker.md). |
| A concurrent build lists its keys with no snapshot. | It can miss only a row that moves, whose writer gives it its entry. A big value that is freed under it would fail the build with `40001`. Eight builds beside updates of a big value did not show that. |
| `REINDEX CONCURRENTLY` can give an upsert `40P01`. | Reproduced and [fixed](rebuild-deadlocks-upserts.md). |
| `REINDEX` blocks a parent's deletes. | Ruled out. PostgreSQL 15.18 blocks them too, since the search for children opens the index that is being rebuilt. |
| An index scan of huge rows may get `53200`. | Not tried. It is an error, and no loss or wrong answer. |
| `pg_index.indisready` is true for an index whose build has failed. | Reproduced and fixed: it and `indislive` follow the index's state. `index_builds::an_index_whose_build_failed_is_not_ready` shows it. |
