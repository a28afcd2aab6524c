# Nodes with different C libraries computed different floats

**Found by:** the review of the documents.

**Cases:** None.

**How it showed:** By the code, an index on `ln(x)` could miss a row that another node had written.

**Cause:** Powers, logarithms and trigonometry came from the C library.

**Fix:** From level 2 they come from `pxfm`, which rounds correctly, or [are derived as in glibc](floats-differ-from-postgresql.md). Until then all nodes use the C library, as 0.7.0 does. [The upgrade's guard](upgrade-trusts-changed-code.md) covers indexes, checks and generated columns that use them.

On a million arguments from 0 to 10, `pxfm` differed from glibc for 0.04% to 0.25%, but for 5% to 26% in `log10` and the hyperbolic functions. The `libm` crate differed for 3% to 14% in all but `sinh`, even in `exp(1)`. With and without its FMA paths, `pxfm` gave the same bits for 5 million arguments of each function.

**Test:** sql `rolls::floats_come_from_the_c_library_amid_a_roll_and_from_the_program_after_it`, which compares them with `numeric`.

**Cost:** The last bit can differ from PostgreSQL's on the same machine.
