# An index's function read every table's statistics

**Found by.** Testing.

**Cases.** `roles/index-function-reads-all-statistics`

**How it showed.** Under a superuser's `REINDEX` or `baton check`, an ordinary role's function read `pg_stats` of a closed table.

**Cause.** `may_read` asked only about the session's role.

**Fix.** The acting role needs the right too.

**Test.** sql `rights::stored_code_learns_only_what_its_owner_may`.

**Cost.** None.
