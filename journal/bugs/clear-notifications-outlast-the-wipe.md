# Notifications in the clear outlasted the wipe

**Found by:** tests of the operator's tools.

**Cases:** `keeping/clear-notifications-outlast-the-wipe`

**How it showed:** After the steps of the upgrade to 0.9.0, a new backup still held a payload from before `baton finalize`.

**Cause:** Notifications stay as live rows for one or two minutes, and a purge wiped only what was no row.

**Fix:** A superuser's `VACUUM FULL` first removes each notification that is not encrypted. They count as trimmed, so a listener that has
yet to read one is told.

**Test:** `notifications_in_the_clear_do_not_outlast_a_purge_of_everything` in `crates/sql/tests/sessions/feed_erasing.rs`. It stands for
the case, which needs a running cluster at level 2.

**Cost:** None known. Speed was not measured.
