# A new routine's body was checked without its `SET` clauses

**Found by.** Testing.

**Cases.** `roles/body-is-checked-without-its-search-path`

**How it showed.** `CREATE FUNCTION ... SET search_path = ledger` got `42P01`.

**Cause.** `check_body` ran under the session's settings.

**Fix.** It applies the clauses, as a call does.

**Test.** sql `rights::a_body_is_checked_under_its_own_settings`.

**Cost.** None.
