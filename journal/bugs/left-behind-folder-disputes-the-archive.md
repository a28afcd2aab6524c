# A folder that a move had left behind disputed the archive

**Found by:** the tester of backups and restarts.

**Cases:** `keeping/left-behind-folder-disputes-the-archive`

**How it showed:** A lone server's folder was moved to another disk while its node and archive ran. An incremental backup of the old folder was later refused, but wrote `disputed`. The archive then answered 503, and restores refused every point since the move.

**Cause:** Of two folders that ended their last shared run alike, the older was taken for the original. The place had accepted the move, but kept no record of it.

**Fix:** A writer's announcement lists the folders that the database has left, by their times of creation, and each accepted writer takes that list over. Such folders raise no dispute, unless they went further in the last shared run. 0.9.0 passes over the list and doesn't hand it on, so it needs no level.

**Test:** `a_folder_that_a_move_has_left_behind_casts_no_doubt` in `crates/backup/tests/backup/rivals.rs`, with and without a stream.

**Cost:** None known. A move that only 0.9.0 has seen is not in the list.
