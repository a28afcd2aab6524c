# Thousands of `EXISTS` got `54000`

**Found by.** Testing, after [the meter](statements-hold-their-worker.md) was added.

**Cases.** None. The tests below have the statements.

**How it showed.** A chain of 2,500 was refused, where the limit is 6,000. With the meter switched off, a test's 5,000 overflowed the stack.

**Cause.** The planner tried each as the first input, with a copy of all the others, and made each a join on top of the last. So its work grew with
the square of the chain, and its depth with the chain.

**Fix.** Only the first 64 on one scan are tried or joined. The rest run as subqueries. Tens of thousands of aggregates or keys still get `54000`, by
the stated limit of a second. PostgreSQL refuses more than 1,664 keys.

**Test.** `metering::the_longest_chain_of_subqueries_is_planned`. That chain has left `a_statement_that_takes_too_long_to_plan_is_refused`, which
keeps its other two statements.

**Cost.** An `EXISTS` past the 64th runs for each row.
