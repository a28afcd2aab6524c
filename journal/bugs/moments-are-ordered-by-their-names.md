# A restore took the moment with the highest time for the latest

**Found by:** testing.

**Cases:** `restores/slow-increment-is-postdated`, `suspects/fast-clock-of-an-increment-hides-the-archive`, `suspects/other-archives-gap-hides-a-moment`

**How it showed:** A restore lacked payments that the archive had recorded, after an incremental backup with a slow upload or a fast clock. With two archives in one place, a time that one covered was refused as a gap.

**Cause:** A moment's time was both its claim and its key for sorting. An increment moved its time past the archive's end, however old its cut was, and a restore read only the record that ended last.

**Fix:** A record now has the ends of the logs at each cut, and those order two moments. Storage's clock alone would not do, since it is read after the cut, but it orders the records of earlier releases. A restore weighs the last record of every recent writer, or all records around `--time`. An increment keeps the time of its cut. A moment that another archive's moments contradict is not restored by its time.

**Test:** `an_increment_whose_upload_is_slow_hides_no_later_moment`, `an_increment_from_a_wrong_clock_changes_no_restore` and `a_gap_of_one_archive_hides_no_moment_of_another` in `crates/backup/tests/backup/writers.rs`. The tests in `crates/backup/src/search.rs` have records of earlier releases.

**Cost:** Finding the last moment lists up to ten hours in place of one. Records are longer, and each writer adds one object an hour. Release 0.7.0 passes over the additions.
