# A failed pipeline kept its `TRUNCATE`

**Found by.** Testing.

**Cases.** `clients/failed-pipeline-keeps-its-ddl`

**How it showed.** `TRUNCATE; ALTER TABLE; CREATE UNIQUE INDEX CONCURRENTLY` in one pipeline failed, yet the first two were
committed.

**Cause.** The check that a statement stands alone saw only earlier queries, and not DDL. The build's first step then committed
the open transaction.

**Fix.** The block notes every statement that has run, and such a statement gets `25001` behind any.

**Test.** sql `endings::a_statement_that_stands_alone_is_refused_behind_any_other`.

**Cost.** None.
