# Reads and backups did not report the blank blocks that a move had left

**Found by:** the fix of [that move](move-turns-damage-into-blanks.md).

**Cases:** `rolls/blanks-of-0.7-go-unreported`

**How it showed:** A table gave `40001` as if it had been dropped, and a backup succeeded without it.

**Cause:** A root that is no node was taken for a dropped tree's. Storage has no record of such blocks.

**Fix:** A root that was never written is damaged if the directory still lists its tree. A backup notes each child or root that is neither stored nor in an extent that its logs change. It still finishes, since the other tables are worth having, and then fails its command.

**Test:** tree `checker::a_listed_tree_whose_root_was_never_written_is_damaged_and_not_dropped`, and backup `increments::a_backup_reports_a_block_that_a_tree_names_and_storage_lacks`.

**Cost:** A backup looks up each entry of each inner block.
