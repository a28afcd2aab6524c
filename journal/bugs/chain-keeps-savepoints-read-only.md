# `ROLLBACK AND CHAIN` kept a mode that was set under a savepoint

**Found by.** The audit of 0.6.0.

**Cases.** `later/chain_keeps_savepoints_read_only.sql`

**How it showed.** After `SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN`, the next write got `25006`.

**Cause.** The chain took the modes in force, where PostgreSQL undoes the savepoints first.

**Fix.** A rollback chains with the modes of the first savepoint.

**Test.** sql `endings::a_chain_takes_the_modes_that_its_rollback_leaves`.

**Cost.** None.
