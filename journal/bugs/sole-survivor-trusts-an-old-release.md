# `--sole-survivor` trusted a folder of 0.1.0

**Found by:** testing.

**Cases:** `disks/sole-survivor-trusts-an-old-release`

**How it showed:** It served part of one `UPDATE`, and `baton check` called that sound.

**Cause:** The upgrade took the folder's own log starts for proof that it had the blocks before them. 0.1.0 dropped logs before it had copied those.

**Fix:** An upgraded mirror is marked as unchecked until its first complete pass. The override refuses it before it touches the folder.

**Test:** `one_of_their_mirrors_does_not_go_on_alone_since_nothing_proves_it_whole`, in `tests/cli/upgrade.rs`.

**Cost:** A sound folder of 0.1.0 is refused too, since nothing tells the two apart. That release's own override still takes it.
