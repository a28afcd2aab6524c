# Decisions in the transaction layer

These were reasoned through, not measured, except where a figure is given.

## Where timestamps and old versions go

Both are needed only until the horizon passes them, both are written by one node, and a commit must not wait for another node to get room for them.

| Option | Verdict |
| --- | --- |
| Blocks from ordinary free space | A dead life's blocks need a durable list and a janitor, or they leak. |
| A shared system tree, keyed by life | Neighbouring lives share a leaf, so a probe that updates its own row would wait for a silent node. |
| Computed addresses per life | No allocation, but every life leaves its high-water mark behind for good. |
| **Computed addresses per member slot** | The slot's next life reads each block's expiry and reuses it. A generation in the header tells a late reader. |

The first version freed a spilled version's overflow value only when its version block was reused. A test that deletes everything and counts
entries found 339 left where 6 were expected, because a quiet node never reuses the block. Now the horizon frees them, and reuse is the fallback after a crash.

## One queue for commits and snapshots

A tick per worker would save a thread hop on reads. It was set aside because a lock passes to a local waiter before its holder has a timestamp,
and the waiter's next snapshot must then be above that timestamp. With one queue this holds by construction. It also means that a local
committer with no timestamp yet is later than every local snapshot, so local readers never wait for one.

A serializable transaction takes its timestamp from the same queue, but joins the order of commits only after it has re-checked its reads.
Otherwise one slow check would hold up the node's other commits.

## Fair row queues across nodes

| Option | Verdict |
| --- | --- |
| Everyone waits for the holder and then races | The holder's node always wins, because its waiters wake at the queueing and others after the flush. |
| A lock manager for rows | A message for each lock, and more state to rebuild after a crash. |
| Every waiter in the cell | Strict order, but 3,000 waiters don't fit, and the block moves for each transaction. |
| **A gate per node, and a claim in the cell for its first waiter** | At most one entry per node, and a node's turn covers a batch. A claim names a transaction, so it needs no recovery. |

## Table locks as rows

A lock block per table would need allocation and a format of its own. A cell in a system tree has lockers, queues, savepoint rollback and
crash behaviour already, and its value can be the schema version. The price is that DDL on one table makes every node fetch that leaf again
for its neighbours too. Advisory locks and the ownership of trees are cells for the same reason.

## A transaction's own old versions

A statement must not see its own writes, and a savepoint must bring back earlier ones. Keeping all of them in the cell has no bound, and keeping all in
memory limits a transaction that updates a big table twice. So the cell keeps two, and only those that a live savepoint or cursor needs beyond that go to memory.

# Advisory locks before a write

`pg_advisory_xact_lock` gave its transaction an ID, so the commit was logged and flushed, and the statement alone took 4.5 times as
long as in PostgreSQL. Ending such a transaction by an abort would have needed to know that nobody had been told its ID. Instead the
lock is held as a session's is, by a transaction of its own, until the real one ends (`afb27af`). The ratio is now 1.0 to 1.3.
