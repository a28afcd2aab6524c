# A vector with a hole ended each session that read it

**Found by.** Testing.

**Cases.** `routines/crash_vector_with_a_hole.sql`

**How it showed.** After `SET columns[5] = 5` on an `int2vector`, each reader of the row got `XX000`.

**Cause.** The assignment filled the gap with NULLs, for which a vector has no text.

**Fix.** Assigning to a vector's item gets `0A000`. A hole that is stored already shows as `NULL`.

**Test.** sql `scripts::declared_types`.

**Cost.** None.
