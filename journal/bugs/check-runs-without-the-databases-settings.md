# `baton check` ran functions without their database's settings

**Found by.** Testing.

**Cases.** `roles/one-function-stops-baton-check`, `restores/check-lacks-the-search-path`, `suspects/check-ignores-the-databases-zone`

**How it showed.** It called a sound index wrong, or ended with one function's error and reported on no table.

**Cause.** The node's own sessions took no stored defaults, and the check gave up at any error but damage. An upgrade computed indexes and generated values in the same way.

**Fix.** Both take the defaults that a session of the table's owner would have, as far as those bear on values. The check reports a function's error as its table's problem, and goes on.

**Test.** sql `rights::the_check_has_the_databases_settings_and_goes_on_after_a_failing_function`. Also `upgrade::generated_values_are_computed_anew_under_the_databases_settings`.

**Cost.** None.
