# A leftover `--sole-survivor` accepted an older folder

**Found by:** testing.

**Cases:** `disks/leftover-sole-survivor-accepts-an-older-folder`

**How it showed:** The option stayed in a server's unit. A snapshot from before the override seceded again, and served 1 of 20 rows.

**Cause:** The option did nothing on a lone server's folder, so nobody had reason to remove it.

**Fix:** It is refused there, like `--accept-older`.

**Test:** `an_override_that_is_left_in_the_options_is_refused` failed without the fix.

**Cost:** The next restart with the option fails, and says why.
