# First pages, and joins by range

Back-office screens ask for the first rows of an order. Of six everyday queries on 300,000 invoices, three read whole tables where PostgreSQL 15 reads a few leaves, and a fourth joined in the wrong order. The floor for a first page is one descent for each index and the rows of one group, which is about a millisecond.

| Query | Before, ms | After, ms | By |
| --- | --: | --: | --- |
| First page of a `UNION ALL` view | 572 | 2.2 | Limits in the branches, with the incremental sort |
| First page by an indexed column, then another | 271 | 8.1 | The incremental sort alone |
| Join to rates by a range of dates | 965 | 63 | The wider guess alone |
| A key's filter outside a set-returning SQL function | 544 | 640 | Unchanged |
| A one-line SQL function on every row | 875 | 868 | Unchanged |
| Self-join within a day | 9,318 | 9,863 | Unchanged |

Each is one run of the tests' build on three nodes, on a machine that was overloaded with other work, so only the factors mean anything. PostgreSQL had taken 0.9, 1.1, 20, 1.0, 50 and 2,574 ms in another run, where a release build of 0.8.0 took 0.6 to 0.9 of the first column. The test `a_first_page_reads_only_the_start_of_its_indexes` counts rows instead: 41 of 20,000.

**The incremental sort** sorts batches of at least 32 rows, which end where the indexed keys change. It would have been less code to let the heap of a limited sort stop early. But no count of wanted rows passes a lock, and a queue's `ORDER BY priority, at LIMIT 1 FOR UPDATE SKIP LOCKED` would then have read the whole table through its index. The planner takes the commonest value's share for the first group, and not the mean, since one state often holds 98% of the rows. Without statistics it keeps the plain sort.

**A union** gets no operator that merges. Its limit and sort are repeated in each branch, and the outer sort then has a few pages to order. That reads a page from each branch where a merge reads one in all, and needed no new rule for locks or re-checks.

**A range between two columns of the outer row** was guessed to hold 0.1% of a table, so that its index is used. That also made the 61 rates lead the join, and read every invoice. Raising the guess itself would drop the index once a table outgrows the cache. Taking the ranges to cover the table together would scan a huge table for twenty narrow windows. So only the choice of an order counts five times as much, which is PostgreSQL's 0.5%. Both rejected ways were reckoned, and not built.

The two functions need inlining, and the self-join a cheaper descent or a cheaper test of each pair. Neither was tried.
