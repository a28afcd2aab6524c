# Huge result rows got a node evicted on a busy machine

**Found by:** the project's own comparison, when it ran beside compilers.

**Cases:** `store/huge-result-row`, and `baton-compare greed --sessions 8 --timeout 500 --only '60000000) x'` against nodes with `--threads 2` on cores that other work keeps full.

**How it showed:** `SELECT x, x, x, x, x, x, x FROM repeat('a', 60000000) x` closed its connection, and the node's log said that its worker was stuck. A stored row of that size did the same.
On two cores that eight busy loops shared, a bystander on a lone node waited 7.8 s.

**Cause:** The row was encoded on another thread, but the worker then copied it into the connection's buffer in one turn. In a profile, that copy took 29% of the node's time, nearly all
of it in the kernel's clearing of fresh pages. Sending it was one more turn, for as long as the client kept up. A scan copied a stored row twice in one turn: into its own buffer, and into values.

**Fix:** The connection keeps a share of the encoded row (`Client::reply_from`), and writes at most 4 MiB in a turn. An errand with such a row is declined before it is encoded. A scan keeps the
buffer in which the row was gathered, and a read decodes a row of 16 MiB or more on another thread.

**Test:** `crates/pgwire/tests/huge_rows.rs` counts the worker's copies, and two tests in `connection.rs` cover the pieces and the taking back of replies.

**Cost:** A round trip to another thread for each such row that is read.

Writes, locks and arriving messages [had the same fault](huge-write-evicts-a-busy-node.md).
