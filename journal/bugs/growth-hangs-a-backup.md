# A backup never ended if its server grew to three

**Found by:** testing.

**Cases:** `rolls/growth-hangs-a-backup`

**How it showed:** A backup that was reading blocks when the lone server got two mirrors went on copying logs for ever.

**Cause:** `read_part` listed the seats before its read, and then waited for a majority of the grown set among that one.

**Fix:** It asks all other seats, also those that come later, as the other rounds that count to a majority of the root do.

**Test:** backup `new_mirrors::a_backup_ends_though_its_server_grows_to_three_meanwhile`.

**Cost:** None.
