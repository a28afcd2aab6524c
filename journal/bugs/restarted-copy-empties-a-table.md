# A restarted copy emptied a table that it had finished

**Found by:** a tester of `baton follow`.

**Cases:** `moves/restarted-copy-empties-a-table`

**How it showed:** The source dropped and made a table between two interruptions of the first copy. It ended up empty, and `--finish` succeeded.

**Cause:** The record goes by OIDs, and the target is written by name. The old OID's unfinished row had the table emptied, while the new one counted as done. The changes of a table that came and went between two runs were applied to its namesake too.

**Fix:** A row of the record lasts only while the source has that OID under that name. Changes of a table that has no row are skipped up to the last snapshot, which would have listed it.

**Test:** `test_a_table_that_is_made_anew_between_runs_is_copied_once` in `tests/clients/test_follow_exactness.py`.

**Cost:** A table that is renamed between runs is copied again.
