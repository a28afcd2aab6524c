# An index kept its keys when their composite type changed

**Found by.** Testing.

**Cases.** `routines/wrong_index_keeps_old_fields.sql`, `reports/field-collation-leaves-stale-index`

**How it showed.** After `ADD ATTRIBUTE`, or a change of a field's collation, an index missed rows and took duplicates.

**Cause.** Only tables with a column of the type were rewritten. A collation did not count as a change.

**Fix.** Each index whose expressions use the type is rebuilt. A field's collation is a part of its type, so changing it is refused as retyping is.

**Test.** sql `scripts::reshaped_rows`.

**Cost.** The change locks those indexes' tables, and reads them.
