# A long `ROLLBACK TO` meets the statement timeout

**Found by:** the reading of the known limits.

**How it shows:** A `ROLLBACK TO` with much to undo gets `57014`. Its whole transaction is lost unless it is sent again. PostgreSQL's takes no time.

**Cause:** The rollback removes each write from its leaf, and the reply waits for that.

**Fix:** Open. The reply could go at once, while the next statement waits for the undo under its own timeout. Every way to read, write or commit would have to wait so.
Merely lifting the timeout would let a silent storage service hold the client without bound.

**Test:** sessions `open_differences::a_rollback_to_a_savepoint_takes_no_time_however_much_it_undoes`, which is expected to fail.
