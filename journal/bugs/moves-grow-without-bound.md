# A transaction that kept moving its rows grew without bound

**Found by:** tests of the core, as [a lead](leads-core.md).

**Cases:** None.

**How it showed:** Each further change of a tracked row's primary key kept about 100 bytes until the transaction ended.

**Cause:** `Moves::undo` had an entry for every move, whether or not a savepoint could go back to it.

**Fix:** After each 16 MiB it keeps only each row's first move after each live savepoint. If those take over 64 MiB, the statement gets `54000`, as it does for the shelf.

**Test:** The two in `crates/transactions/src/row/moves.rs`.

**Cost:** That limit, which takes about 200,000 moves under savepoints that are still open.
