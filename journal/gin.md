# GIN

**Problem.** Job queues and ledgers index `jsonb` and arrays with GIN, and their schemas don't install without it.

| Option | Verdict |
| --- | --- |
| PostgreSQL's compressed lists, with a pending list | Reasoned only. A list is one value that all its writers change. It would need its own undo, visibility and checking, and the pending list would be one hot block for all nodes. |
| Whole terms as keys | Reasoned only. It would save a few rechecks, but keys would have any length, and the row is fetched anyway. |
| **An ordinary entry for each term and row: an 8-byte hash, then the row's key** | Chosen. Logging, undo, concurrent builds, serializable reads and `baton check` all apply as they are. |

Unlike PostgreSQL's, `jsonb_ops` hashes a value together with its path. So it is as selective for `@>` as `jsonb_path_ops` is.

**Roofline.** A search needs a descent for each term and a look-up for each row of its rarest term, and never more than a scan of the table.

These are the best of 9 runs (3 for scans), in ms, on 200,000 documents of four keys under `jsonb_path_ops`. Baton is a debug build with optimization, and the machine had two to four times as
much work as cores. So only large ratios within a row mean anything. No release build has been measured.

| | Scan | 10 rows match | 1% match | All match |
| --- | --: | --: | --: | --: |
| Baton, looking up each match | 127 | 0.3 | 13 | 792 |
| Baton, reading the table where matches are dense (a busier moment) | 250 | 1.2 | 17 | 250 |
| PostgreSQL 18.6 | 55 | 0.1 | 6 | 54 |

So that one change took the worst case from six scans to one. Statistics could have told the planner the same, but not for a parameter, nor for a term that is common only among old rows.
Matches come in the table's order, which lets a search change its method at any row.

**The price** is size and writes. That index took 36 MB to PostgreSQL's 4 MB, and made inserts about three times as slow, where PostgreSQL's pending list made them 1.3 times as slow.
Compressing the common prefix of a leaf's keys should help the first, and has not been tried.

**A trap.** A batch may put off changes of index entries. If only deletions are put off, a row that takes another's key loses its entries. Insertions go through the same queue.
