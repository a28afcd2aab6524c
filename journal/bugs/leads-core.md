# Leads from tests of the core and of histories

| Lead | What became of it |
| --- | --- |
| Equal nodes may meet a sliced replay. | [Fixed](long-log-is-read-for-each-block.md) for two dead logs at one reader. For more, see [a log that does not fit](unfitting-log-of-updates-stalls.md). |
| A node aborts under a small `ulimit -d`. | Reproduced and [fixed](small-ulimit-aborts-node.md). |
| `baton_outcome` waits outside the search for deadlocks. | Reproduced and [fixed](deadlock-through-a-look-up.md). |
| A stale hint gives "tree maintenance failed". | Reproduced and [fixed](stale-hint-is-called-damage.md). |
| A pipeline that turns into an errand leaves its session gathering. | Ruled out by reading. Its `ReadyForQuery` is sent through `Connection::confirm`, which ends the gathering before the next transaction begins. |
| `Spill::rekeyed` never clears. | Reproduced and [fixed](old-rekey-refuses-a-key-share.md). |
| The vacuum waits for an open transaction that has a big value on its shelf. | Not fixed. No client waits for that pass, and it goes on when the transaction ends. An open transaction holds back the horizon anyway. |
| `ROLLBACK TO` can't be interrupted while storage is silent. | [Fixed](timeout-lost-under-savepoint.md). |
| `ROLLBACK TO` goes through all of the shelf without yielding, and `Moves::undo` has no bound. | The shelf's limit of 64 MiB bounds the first: rollbacks with a full shelf took 0.6 to 1.8 s, and evicted nobody. The second is [fixed](moves-grow-without-bound.md). |
| Long keys in other orders grow a tree without bound. | [Fixed](tree-grows-past-255-levels.md). |
| A full cell makes `NOWAIT` wait. | [Fixed](full-cell-makes-a-try-wait.md). |
| A value of 400 MB evicts its node. | See [huge-row-evicts-node](huge-row-evicts-node.md). |
| A unique key that is taken again hides a row from its index, and other readers have no snapshot. | See [the leads about rows](leads-rows.md) and [about definitions](leads-definitions.md). |
| `DROP TABLE` of thousands of tables is quadratic. | Reproduced and [fixed](drop-of-many-tables-is-quadratic.md). |
| Many clients on few rows form a convoy. | See [the audit's waits](audit-waits-pass-five-seconds.md). |
| A transaction that `baton_outcome` aborts during `COPY FROM` keeps its table lock. | Reproduced and [fixed](aborted-copy-keeps-its-table.md). |
| A waiter for a table can be passed without bound. | Reproduced and [fixed](readers-that-lock-starve-a-change.md) for readers that go on to lock it. Plain readers pass it only until the holder before it ends, and a writer that a second `SHARE` lock passes then joins the queue. |
| Holders that keep a hot row's leaf starve the writers of its other rows. | Ruled out. A stay holds only against younger requests, and has a time limit. In `holders_that_keep_a_leaf_starve_no_writer_of_its_other_rows`, with syncs of 14 ms, such a writer waited at most 0.33 s. |
| Dropped tables may leak the leaves of their locks. | True, and not fixed. A relation's lock cell outlives it, so a table that one node had locked strongly four times leaves a leaf of 8 KiB behind. The cell's version is what tells other nodes that their cached definition is gone, so it can't simply be deleted. `migrations::a_dropped_table_that_was_often_locked_leaves_no_block_behind` is expected to fail. |
| The locks that are kept on uncached blocks are not fitted to the memory. | Not followed up. Reading confirms that their limit is always 4 million. A node of 142 MiB gave `53200` to a scan after 150,000 blocks. |
| A node of 130 MiB refused scans for over 60 s after one big `UPDATE`. | Seen once, and not followed up. |
