# A long `ROLLBACK TO` meets the statement timeout

**Found by:** the reading of the known limits.

**How it showed:** A `ROLLBACK TO` with much to undo got `57014`. Its whole transaction was lost unless it was sent again. PostgreSQL's takes no time.

**Cause:** The rollback removes each write from its leaf, and the reply waits for that.

**Fix:** Past its timeout, a `ROLLBACK TO` goes on waiting for as long as the undo makes progress. A cancel still stops it, and so does silent storage.
Replying at once would be wrong, since a `NOWAIT` of another session could then meet a lock that its holder had been told was gone.

**Test:** sessions `timeouts::a_rollback_to_a_savepoint_meets_no_timeout_however_much_it_undoes`.

**Cost:** Such a statement can take longer than `statement_timeout`.
