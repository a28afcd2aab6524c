# A commit closed the cursor of its loop

**Found by:** testing.

**Cases:** `connectors/commit_closes_a_loops_cursor`

**How it showed:** A procedure committed within `FOR ... IN cursor LOOP`, and also fetched from that cursor. Its second turn got `34000`, with the first turn stored.

**Cause:** Before the commit, the loop moved the cursor's rows into itself, and let the cursor close.

**Fix:** The cursor itself is held, until its loop or the client's statement ends.

**Test:** `crates/sql/tests/scripts/code_commits.sql`.

**Cost:** None.
