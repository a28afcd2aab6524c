# An upsert misses its partial index if the predicate has a parameter

**Found by.** The tester of `applications`.

**Cases.** `applications/upsert-misses-its-partial-index`

**How it showed.** `ON CONFLICT (card) WHERE state = $1` gets `42P10`.

**Cause.** Arbiters are chosen when the statement is bound, with no values.

**Fix.** Open. Keep the candidates in the plan, and test their predicates against each run's values.

**Test.** Its cases, in `tests/cases`.
