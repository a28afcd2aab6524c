# `ROLLBACK AND CHAIN` forgot the isolation level

**Found by.** Testing.

**Cases.** `clients/chain-forgets-isolation.sql`

**How it showed.** After an error, a chain of serializable or read-only transactions went on as read committed and read-write.

**Cause.** The error's rollback reset the modes before `AND CHAIN` read them.

**Fix.** The block keeps its failed transaction's modes. Unlike PostgreSQL, it also does if that was the block's first.

**Test.** sql `scripts::transactions`.

**Cost.** None.
