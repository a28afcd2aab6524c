# A killed restore's folder was served, or could not be restored into

**Found by:** testing.

**Cases:** `restores/up-hides-a-restore`, `restores/killed-restore-cannot-be-rerun`

**How it showed:** After a kill at the start, `baton up` made an empty database within the folder, and went on serving that after a second restore. After a kill at the end, a second restore refused the block servers' finished folders.

**Cause:** `baton up` ignored the mark, and each block server's folder had a mark of its own.

**Fix:** The outer mark governs the whole folder. `baton up` refuses a marked folder, and one that holds two databases. A restore clears the earlier attempt's block servers under that mark, and notes the new ones before it writes a block.

**Test:** `the_mark_of_a_killed_restore_governs_its_whole_folder` in `tests/cli/backup.rs`.

**Cost:** None.
