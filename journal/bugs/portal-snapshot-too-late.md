# A portal saw commits made between two fetches

**Found by.** Testing.

**Cases.** `clients/portal-snapshot-too-late`

**How it showed.** With a fetch size, a query whose first rows read no table saw what committed after its first `Execute`.

**Cause.** If `Execute` followed `Bind` at once, the snapshot was left to the first read.

**Fix.** A plain `SELECT` with a row limit takes its snapshot before it starts.

**Test.** sql `endings::a_portal_has_its_snapshot_though_its_first_rows_read_no_table`.

**Cost.** None expected: its reply needed that round trip anyway. Not measured.
