# A later `Execute` of a write had another tag than in PostgreSQL

**Found by:** random pipelines beside PostgreSQL.

**Cases:** none.

**How it showed:** An `UPDATE ... RETURNING` that was read in pieces ended with the count of all its rows, and one more `Execute` said `SELECT 0`. PostgreSQL counts the rows of that `Execute`, and keeps the verb.

**Cause:** A portal kept its statement's tag as it was, and a finished one kept none.

**Fix:** The count is that of the last piece, and a finished portal takes its verb from its plan.

**Test:** `protocol::a_portal_that_returns_its_changes_counts_those_of_each_execute`.
