# A call that is bound apart shows its row before a failed commit

**Found by:** tests of replies.

**Cases:** `replies/call-bound-apart-shows-its-row`.

**How it shows:** If its `Execute` arrived after its `Bind`, `SELECT pay($1)` got its row and its tag, and then the commit's error.

**Cause:** A portal that `Bind` had opened ran without being noted as a statement of the implicit transaction.

**Fix:** It is noted whenever it runs.

**Tests:** sessions `packets::a_failed_commit_takes_the_place_of_a_calls_row`.

**Cost:** None.
