# A cursor lost its transaction's earlier writes

**Found by** tests of rows and trees.

**Cases:** `rows/cursor_forgets_own_writes.sql`

**How it showed.** After `ROLLBACK TO`, a cursor from before the savepoint missed its transaction's inserts, and showed its deleted rows.

**Cause.** The cursor keeps a copy of its leaf, whose own versions were too new, and so asks the shelf. The rollback had moved that version from the shelf back to the real cell.

**Fix.** A restored version stays on the shelf. Shelving it again replaces it.

**Test.** `cursors.sql`, from "A cursor shows the rows as they were".

**Cost.** A restored version counts towards the shelf's 64 MiB until it is rolled back too.
