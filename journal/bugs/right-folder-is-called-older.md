# The right folder was called older

**Found by:** testing.

**Cases:** `disks/right-folder-is-called-older`

**How it showed:** A node greeted an older folder once. When the right one was back, that node had it marked as older, for good.

**Cause:** A run that the folder doesn't know always raised a doubt.

**Fix:** If that run began behind this folder and had stored nothing, the node is refused, and told to restart. The folder is not doubted.

**Test:** `a_client_that_has_seen_only_an_older_folder_does_not_have_the_right_one_refused` failed without the fix.

**Cost:** None.
