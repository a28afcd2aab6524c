# Privileges were needed to prepare a statement or to store a view

**Found by.** Testing.

**Cases.** `roles/parse-needs-the-privileges`, `upgrades/dump-loses-a-view-of-a-view`

**How it showed.** A batch that was prepared before its `SET LOCAL ROLE` ran got `42501`. So did a dump's view of a view, whose grants come last.

**Cause.** A missing privilege failed the binding, whatever that was for.

**Fix.** A plan keeps the refusal, and starting it raises that. A new view needs privileges only on what its own text names.

**Test.** sql `rights::privileges_are_needed_to_run_a_statement_and_not_to_prepare_or_store_it`.

**Cost.** None.
