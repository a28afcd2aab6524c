# Healthy mirrors were shown as catching up

**Found by:** testing.

**Cases:** `storage/healthy-mirrors-shown-as-catching-up`

**How it showed:** During a rebuild of over 3 s, both complete mirrors showed `catching up, 99%`.

**Cause:** Each wanted a fresh pass from the third, which refuses passes until it is whole.

**Fix:** A mirror that refuses is left out.

**Test:** `two_mirrors_are_in_sync_while_the_third_is_rebuilt` failed without the fix.

**Cost:** None.
