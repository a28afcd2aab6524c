# A rebuilt mirror forgot `--accept-older`

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** `rebuilt-mirror-forgets-an-acceptance`

**How it showed:** The operator had accepted the loss on all three mirrors, and two later got new disks. When the block server with the later data was started again, those two stopped.

**Cause:** The acceptance is a file in each mirror's folder, which a rebuild doesn't copy.

**Fix:** An acceptance also skips lives, and that is in the view, which every mirror has. So a mirror ignores a dispute if the view has skipped since the server's last life and since the newest epoch. Nothing else skips lives there, since a root with block servers refuses `--sole-survivor`. To hand the file on would have taken a new message, and so level 4.

A folder that 0.9.0 saved last knows no life, and still stops a rebuilt mirror, until that one is given `--accept-older` too. So does any folder after a later epoch.

**Test:** `mirrors_that_are_rebuilt_keep_to_the_acceptance`, which catches the planted `rebuilt-mirrors-forget-an-acceptance`.

**Cost:** None.
