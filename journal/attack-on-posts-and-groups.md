# An attack on posts and lock groups

A model that wrote none of it read [posts](../docs/internals/hot-rows.md#posts), [lock groups and `SKIP LOCKED`](../docs/internals/transactions.md#locks) and the row's write path, at `b1a21ef`.
It then recorded what SQL clients were told on three simulated nodes, and checked the record against what the docs promise. It found no loss.

## What was found

Both were found by reading, then shown by a test, and are fixed.

- [Spent groups filled a cell, and a free lock was refused](bugs/spent-lock-groups-fill-a-cell.md).
- [`SKIP LOCKED` took a committed writer for open, and panicked](bugs/skip-locked-takes-a-committed-writer-for-open.md).

## What held

The tests are `posted_inserts.rs` and `shared_locks.rs` in `crates/sql/tests/sessions`, and `SEEDS=from..to` runs more of them. A fault ends a node's life, freezes it, holds one
of its links or cuts it off, for up to 3 s. The runs of posts came before the two fixes, and the runs of locks after the fix that concerns them.

| Promise | How it was checked | Count |
| --- | --- | --- |
| A posted row is there exactly if its commit was confirmed, its sender sees it, and no unique key is there twice | Nine clients insert rising keys into a table with three indexes and a foreign key, at all three levels, through faults. They use contested tokens, `ON CONFLICT`, savepoints, and timeouts of 1 to 6 ms. Beside them run index builds and drops, `REINDEX`, `VACUUM` and a `TRUNCATE` that rolls back. The indexes are checked at the end. | 90 runs of 10 s, with 568,434 rows. 20,370 posts were refused, 42,561 outlasted their statements and 318,776 were rolled back to a savepoint. 383 lost their holder, and 79 changes were found in its leaf. There were 12,074 splits at a holder. |
| No two hold conflicting locks | Twelve clients take the four row modes and both advisory ones, with upgrades, savepoints and deadlocks. No lock may be asked for and granted while a conflicting one is held, by a session that goes on to release it. | 80 runs, half of them with faults, and 360,528 requests |
| `NOWAIT`, `SKIP LOCKED` and a try decline only for a cause | In the runs without faults, each refusal must overlap a conflicting request. | 40 of those runs |
| No entry loses its account | Half of those clients' transactions insert entries, or delete, re-key, update or restore their accounts, at all three levels. Each then looks for orphans. | About 180,000 transactions |
| `SKIP LOCKED` loses no update | The load that found the panic. | 52 runs of about 4,500 commits |
| Sharers with gaps between them starve no writer | Each of 3 to 16 nodes refers to a row every 10 to 100 ms, with round trips of 2.5 ms. | `FOR UPDATE` waited at most 211 ms with groups, and 126 ms without |

The stories of full cells, which need nodes without groups, now have counterparts with groups where those make sense.

## Wrong guesses

- That empty groups would starve a writer, since a newcomer founds a new one while the writer ends another node's. They cost it up to twice the wait.
- That a sender could read its own post from a stale copy, or find a dead holder's post in a copy that was never stored. Neither was seen.

## Not tried

- Real processes, and so races between a node's threads, which the simulator interleaves only at waits. The faults end lives, but kill no machine and spare storage.
- Posts from pipelines and errands, `COPY`, `ON CONFLICT DO UPDATE`, a `DROP` or `TRUNCATE` that commits, and a full disk at the holder. `baton_outcome` of a group or a member was only read.
- The split of the write path was read and run under these loads, but not compared with the older program.
