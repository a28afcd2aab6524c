# A statement saw what committed while it waited before its first read

**Found by:** an unmerged branch.

**Cases:** None.

**How it showed:** `SELECT pg_advisory_xact_lock(1), (SELECT count(*) FROM t)` counted as of the end of its wait.

**Cause:** At read committed, the first read took the snapshot.

**Fix:** A statement whose plan scans a table takes it at its start. A plain `INSERT` and a write by key still take none.

**Test:** `crates/sql/tests/sessions/rechecks/moved_rows.rs`: `a_statement_does_not_see_what_commits_while_it_waits_before_its_first_read`.

**Cost:** A tick for a statement that turns out to read nothing. Not measured.
