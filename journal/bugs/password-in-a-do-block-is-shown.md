# `pg_stat_activity` showed a password in a `DO` block

**Found by.** Testing.

**Cases.** `roles/password-in-do-block-is-shown`

**How it showed.** The whole text was shown for as long as the session was idle.

**Cause.** Only DDL at the top level was withheld.

**Fix.** A block is withheld too if it has the word `PASSWORD` and one of `ROLE`, `USER` and `GROUP`.

**Test.** sql `rights::a_password_within_code_is_withheld`.

**Cost.** None.
