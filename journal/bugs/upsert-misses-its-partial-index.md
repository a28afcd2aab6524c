# An upsert misses its partial index if the predicate has a parameter

**Found by.** Testing.

**Cases.** `applications/upsert-misses-its-partial-index`

**How it showed.** `ON CONFLICT (card) WHERE state = $1` gets `42P10`.

**Cause.** Arbiters are chosen when the statement is bound, with no values.

**Fix.** The plan keeps the indexes that the parameters might make arbiters, and each run tests their predicates with its values. PostgreSQL fails once it turns to a generic plan, and Baton does not.

**Test.** sql `upserts::the_value_of_a_parameter_decides_which_partial_index_is_the_arbiter`.

**Cost.** One proof for each such index in each run.
