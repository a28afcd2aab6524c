# A definition could call an overload that Baton lacks

**Found by.** Tests of values, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** A check with `timestamptz(date, time)` was accepted on an empty table, and each insert then got `0A000`. So it was with defaults,
indexes and views, and with the three other such overloads.

**Cause.** They were refused only when they were called.

**Fix.** The binder refuses them. It lets the definitions of earlier releases through, since their tables could otherwise not be read.

**Test.** `stored_queries::a_definition_that_calls_a_missing_overload_is_refused_at_once`, and
`upgrade::definitions_of_release_0_3_still_answer_rightly`.

**Cost.** A dump with such a definition no longer loads until that is taken out.
