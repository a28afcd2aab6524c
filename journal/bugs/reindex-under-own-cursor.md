# `REINDEX` succeeded under the session's own cursor

**Found by.** Testing

**Cases.** `sql/accepted_index_ddl_under_cursor.sql`, its first half

**How it showed.** `REINDEX` succeeded while a cursor of the same session read that index, where `55006` is promised.

**Cause.** `reindex` never asked whether the table was in use.

**Fix.** It calls `require_not_in_use`.

**Test.** `crates/sql/tests/sessions/index_builds.rs`: `an_index_is_not_rebuilt_under_the_sessions_own_cursor`.

**Cost.** None.
