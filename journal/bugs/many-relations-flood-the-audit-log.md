# Statements with many tables pushed others' entries out of the audit log

**Found by:** a tester of the SQL layer.

**Cases:** `many-relations-flood-the-audit-log`

**How it showed:** 150 sessions of one role repeated a statement with 1,500 tables, whose entry had 1.1 MB. With a log that took a steady 20 MB/s, 10 of a superuser's 11 entries were lost.

**Cause:** `relations` had no bound. Each session adds its entry before it waits, so enough sessions overran the 64 MiB with entries of any length. And all that waited went out in one write, which passed for a stall.

**Fix:** Past 4 KiB of names, relations are given by their OIDs. To cut the list would have let a statement hide a table. The log is written in pieces of 1 MiB, and only a piece that takes 2 s is a stall. A disk that has not stalled loses nothing, unless the node runs short of memory, and then only long entries.

**Test:** `an_entrys_list_of_many_tables_is_short_and_hides_none` in `crates/sql/tests/sessions/least_privilege/audit_log.rs`, and `only_a_disk_that_has_stalled_loses_what_many_sessions_add_at_once` in `src/audit.rs`.

**Cost:** The queue may pass 64 MiB by one entry for each session.
