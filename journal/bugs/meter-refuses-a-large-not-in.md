# The meter refused `NOT IN` over millions of keys

**Found by.** Testing, in [the meter](statements-hold-their-worker.md), before it was released

**Cases.** `t-sql/meter-refuses-a-large-not-in`

**How it showed.** `x NOT IN (SELECT ...)` over 2.5 million short texts got `54000`.

**Cause.** The subquery's set was sorted in one turn.

**Fix.** It is sorted in runs of 1 MiB, which are merged a step at a time. The set of an array, as in `= ANY ($1)`, is still sorted at once, now with a quicker comparison of texts.

**Test.** `crates/sql/tests/sessions/metering.rs`: `the_set_of_a_subquery_may_take_many_turns_to_sort`.

**Cost.** None that was measured.
