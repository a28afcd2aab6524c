# `baton check` passed without having checked a mirror

**Found by:** testing.

**Cases:** `operator/check-passes-a-broken-mirror`

**How it showed:** With one mirror unable to start, it printed `sound` and exited 0.

**Cause:** Unreachable mirrors were named, and not counted.

**Fix:** It checks the rest, and then fails, naming the mirror.

**Test:** `a_check_that_misses_a_mirror_fails`.

**Cost:** A script that ran the check while a mirror was down now sees a failure.
