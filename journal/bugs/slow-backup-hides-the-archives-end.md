# A slow backup hid the end of an archive

**Found by:** the tester of plans and admitted gaps. [The earlier fix](cut-listing-restores-an-old-moment.md) had admitted it.

**Cases:** `plans/slow-backup-hides-the-archives-end`

**How it showed:** A restore succeeded with 0 of 30 archived payments. An incremental backup had recorded its older point after the archive stopped, and the listing lacked the archive's last records.

**Cause:** All writers overwrote one pointer for each hour, and one for the hours. The slow one set both back, so nothing showed that the listing was cut.

**Fix:** Each writer also takes a numbered seat for each hour, whose pointer only it writes. A restore finds the seats by counting on from a hint, so it needs no listing for them. A seat is won by a splitter, which needs only plain reads and writes.

| Other design | Why not |
| --- | --- |
| One pointer for streams, and one for backups | Two backups, or two streams, overtake each other too. |
| A pointer named after its writer | Only a listing could find it. |
| A conditional write of the shared pointer | Some stores ignore the condition. |
| The slow writer mends the pointer afterwards | It may die first, and what it overwrote is gone. |

The shared pointers are still written, for a restore by 0.9.0. What only 0.9.0 has written keeps the gap.

**Test:** `pointers.rs` in `crates/backup/tests/backup` has a stream or a backup overtake a slow backup, within an hour and across hours, and four backups that end together.

**Cost:** One more small upload a second, beside the other, and six more requests when a writer enters an hour. Opening the last moment reads one object for each recent writer and hour.
