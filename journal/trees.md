# Trees that trust no parent

## The problem

An inner block is read by every node and changed by few. Under ordinary block locks, each split would
call in every node's copy of the parent, and a dead node that held a root would stop every reader.
A crash may also come between any two log records, and replay is physical, so no structure may depend
on a second record being written.

## Decisions

| Question | Chosen | Set aside | Why |
| --- | --- | --- | --- |
| How is a stale path caught? | Both fences, the tree and the level in every node | Lehman and Yao's high key alone | With only a high key a block can't be reused while any node may have a stale pointer to it, which here is for ever. |
| How do empty leaves go? | Merge two siblings in one record with their parent | PostgreSQL's half-dead state in two steps | The log has atomic records over several blocks, so there is no middle state to recover. The same code merges sparse leaves and inner nodes. |
| Is a small tree's root a leaf? | Never | Yes, saving a block | A writer can't know which lock to ask for until it has read the root, so the hottest small tables would pay two transfers. |
| Where do big values go? | Pieces in a side tree | Chains of raw blocks | Values are opaque, so neither a drop nor the checker could find a chain. Pieces also get read-ahead and numbers that are never reused. |
| Whose is a reserve? | A member slot's, and any node may change it under its lock | A life's, handed back by recovery | Nothing has to happen at a crash for the blocks to stay usable. |
| Does a drop touch every block? | Yes | Free the leaves from their parents' entries | A leaf whose parent was never told would leak, and a late writer could split a freed leaf. |
| How does the checker get a consistent picture? | Check each block's own claims, and discard a finding if its version moved | Lock the trees, or walk a snapshot | Blocks have no snapshots, and a check must not stop the cluster. |

## Measured

How full leaves end up, with 8-byte keys and 50-byte values (`tests/trees/space.rs`). The ceiling is 93%,
since inserts leave a sixteenth free.

| Inserts | Full |
| --- | --- |
| Ascending | 92% |
| Sixteen interleaved ascending runs | at least 90% |
| Ascending, each up to four places out of order | at least 85% |
| Random | 63% |

A run is recognised from the heap, where the newest cells lie lowest, so it costs no bytes in the log.

## What failed

- Splitting exactly at the insertion point was not enough for a run slightly out of order: a straggler
  then split the full leaf again. Such a run is now cut a sixteenth from the end.
- Formatting a new database in one record over 17 blocks livelocked: four new nodes took the blocks from
  each other for two simulated minutes. It is now a series of two-block steps that any node can take.

## Bulk loads

One row at a time, a load descends, pins and logs for each row. Gathering ascending entries into runs took the
loader for new trees from 7.4 s to 4.1 s for five million 108-byte entries, and the log from 173 to 130 bytes
an entry.

Building leaves bottom-up and writing them straight to storage would spare the log altogether. It was set aside
because it needs unlogged changes, which rules 7 and 15 have no place for.

`scripts/bulk-load`, ten million rows, at commit 2483078. Each server ran twice, in turn, on a 32-core machine
with a load average near 40, so only the ratios mean much. Baton had three nodes with 2 GiB caches, and
PostgreSQL 15 had 2 GB of buffers and one worker.

| | Baton | PostgreSQL |
| --- | --- | --- |
| `COPY` into a table with a primary key | 8.5 s, 11.6 s | 17.9 s, 20.1 s |
| `CREATE INDEX` on a random integer | 5.8 s, 7.0 s | 7.6 s, 10.8 s |
| `count`, `sum` and `max` of all rows | 2.3 s, 1.8 s | 1.1 s, 1.8 s |

`ADD PRIMARY KEY` after a load is slower than in PostgreSQL, because it rewrites the table in key order. For
`pgbench -i -s 100` it took 19 s, against 4 s.
