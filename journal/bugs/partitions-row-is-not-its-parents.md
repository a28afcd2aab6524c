# A partition's row did not convert to its parent's type

**Found by.** Testing.

**Cases.** `routines/refused_partition_row_as_parent_row.sql`

**How it showed.** A trigger of a partitioned table got `42883` when it passed `NEW` to a function that takes the table's rows.

**Cause.** Casts were found from the two types alone, which don't say what is a partition of what.

**Fix.** The binder adds that implicit cast, and uses it to choose among overloads. A stored definition gets `0A000` for it, since a later `DETACH` would break that.

**Test.** sql `scripts::partitions_inherit`.

**Cost.** None.
