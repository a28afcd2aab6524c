# Showing the hottest rows and blocks

**Problem.** A shared-cache cluster is slow where blocks bounce, and an operator needs to know which table
and which row. The count sits on the path of every write and every transfer, so it must cost next to
nothing, and a node has millions of candidates. These options were reasoned through, not built.

| Option | Why not, or why |
| --- | --- |
| A counter in each lock's directory entry | Exact, but it adds to a lock's 64 bytes, dies with the master, and a report walks millions of entries. It says nothing of rows. |
| A counter in the page | It would be logged and shipped, and a report would read every block. |
| Sample the waiters when asked | Free, but it misses a row that is hot without a queue, which is the usual case when a node serves its waiters in one turn. |
| A count-min sketch and a heap | Every event writes several shared words, and the heap needs one lock. |
| Small sets of places, where a newcomer replaces the coldest | Chosen. 1,024 places, one short latch out of 128 for each event, and counts that fade, so there is no reset and no background task. |

Transfers and waits already cost microseconds, so each is counted. Granted row locks are sampled by a hash of
the session, the transaction and the key. A counter would have aliased: with four writes in a transaction,
every sixteenth is always the same statement.

The cache knows nothing of trees, and a key's bytes don't tell its values. Both are looked up when the view is
read, from the block and from the row, so the hot path stores only an address or a key.
