# A table was called missing while its schema was being replaced

**Found by:** the simulator's workload of renames.

**Cases:** None.

**How it showed:** One transaction dropped a schema and made it again with the same table. A statement that began just before its
commit got `42P01`, though the table existed at every moment.

**Cause:** `Access::find` looked in the old schema after the commit, found nothing, and so took no lock that would have had the
directory read again.

**Fix:** It reads the directory again before it reports a name as missing.

**Test:** `what_was_renamed_is_out_of_its_waiters_reach` in `crates/sim/tests/renames.rs`.

**Cost:** One more local read for a name that is not found.
