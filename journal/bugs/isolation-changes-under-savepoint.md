# A savepoint hid a change of the isolation level

**Found by.** A lead from testing.

**Cases.** None.

**How it showed.** `SET TRANSACTION ISOLATION LEVEL` was accepted under a savepoint. `ROLLBACK TO` then showed the old level,
while the new one stayed in force.

**Cause.** The savepoint restored the setting, and not the transaction's own level.

**Fix.** The change gets `25001`, as in PostgreSQL.

**Test.** sql `endings::the_isolation_level_cannot_change_under_a_savepoint`.

**Cost.** None.
