# A transaction committed after its next ID had been called aborted

**Found by.** Testing.

**Cases.** `sessions/aborted-id-commits-under-savepoint`

**How it showed.** A worker's first write got `40001` under a savepoint. It rolled back to that, wrote again and committed, while
a supervisor that had heard `aborted` paid in its place.

**Cause.** The write threw the aborted ID away, so the transaction's next write got a fresh one.

**Fix.** The transaction takes the aborted ID, and so stays aborted.

**Test.** sql `endings::a_transaction_whose_id_was_called_aborted_fails_its_commit_even_after_a_savepoint`.

**Cost.** None.
