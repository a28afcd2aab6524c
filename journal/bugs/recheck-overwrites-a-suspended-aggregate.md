# A re-check overwrote the row that an aggregate had read ahead

**Found by.** Testing.

**Cases.** `reports/wait-corrupts-exists-totals`

**How it showed.** A write with an `EXISTS` over a grouped view waited for one row, and then changed other rows than it should.

**Cause.** The re-check runs a copy of the subquery in the same slots. Only the emitted row's slots were put back, and not those beneath an aggregate or a union.

**Fix.** All the slots that the suspended input writes are put back.

**Test.** sql `rechecks::subqueries::a_recheck_leaves_the_totals_of_a_suspended_subquery_alone`.

**Cost.** A longer copy after a wait.
