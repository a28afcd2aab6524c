# A `CALL` kept old versions of the rows that its procedure updated

**Found by.** Testing.

**Cases.** `routines/refused_call_keeps_old_rows.sql`

**How it showed.** A procedure that updated 100,000 rows which its transaction had loaded got `54000`.

**Cause.** The `CALL`'s own statement was a live boundary, though it reads no table.

**Fix.** A statement that only calls volatile routines closes its boundary as it starts.

**Test.** sql `borrowed_snapshots::a_call_keeps_no_old_versions_of_what_its_procedure_updates`.

**Cost.** None.
