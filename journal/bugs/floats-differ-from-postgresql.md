# Four functions of floats often differed from PostgreSQL's

**Found by:** testing, with `tests/compare.sh calls`.

**Cases:** None.

**How it showed:** `cosh(7)` and `log(11)` had another last bit than in PostgreSQL and 0.7.0. So had `tanh` for 45% of 50,000 arguments from 0 to 1.

**Cause:** [An earlier fix](floats-depend-on-the-c-library.md) rounded `log10`, `sinh`, `cosh` and `tanh` correctly. glibc derives them from `ln`, `exp` and `expm1`, and so rounds several times.

**Fix:** They are derived by the same identities, from functions that are the same on every machine. On 100,000 arguments from 0 to 10, each now differs from glibc for under 0.2%.

**Test:** `crates/sql/tests/scripts/query_expressions.sql`, and the comparison.

**Cost:** These four are no more exact than PostgreSQL's.
