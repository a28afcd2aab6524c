# Without `fallocate`, a reservation held no room, and could cut off blocks

**Found by:** testing.

**Cases:** `disks/reservation-cuts-off-blocks`, `disks/full-disk-without-fallocate`

**How it showed:** On ext3, a slow reservation cut 2,000 confirmed blocks off their file, and a full disk refused even `DROP TABLE`.

**Cause:** The fallback only set the file's size, from a size that it had read earlier.

**Fix:** There, a range is reserved by writing what it holds, under a lock that block writes share. Refusing such file systems would have shut
existing databases out.

**Test:** `without_fallocate_a_reservation_holds_its_room_and_keeps_the_blocks_in_it`. Only the cases run on a real ext3.

**Cost:** On such a file system, each block's place is written once more, and the ballast at every start. Not measured.
