# A mirror with a hung disk kept another from its seat

**Found by:** testing.

**Cases:** `storage/hung-disk-blocks-a-restart`

**How it showed:** No commit went through again after a healthy mirror restarted.

**Cause:** The hung one answered surveys from memory, so every claim waited for its save.

**Fix:** A mirror whose save has lasted 3 s says so, and the others treat it as absent. A repair also no longer waits for ever for a frozen mirror's
summary.

**Test:** `a_mirror_whose_disk_hangs_holds_up_no_restart_of_another` failed without the fix.

**Cost:** Commits may wait those 3 s.
