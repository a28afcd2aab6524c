# The upgrade from 0.1.0 broke or changed views with a name in a constant

**Found by:** tests of the operator's tools.

**Cases:** `operator/upgrade-rebinds-regclass-views`

**How it showed:** A view with `'orders'::regclass` or `'status'::regtype` got `42P17` after the upgrade, or meant `audit.orders` where it
had meant `public.orders`.

**Cause:** 0.1.0 looked such a name up along its reader's search path. The upgrade looked only in the schemas of the view's sources.

**Fix:** It looks in `public` first, and logs a warning if another of those schemas has the name too. A binding counts only if it reads no
table beyond the view's sources. Views that 18f433c left unbound are tried again. One that 18f433c bound to the wrong relation can't be told
from a view that was made so, and has to be made again.

**Test:** `a_name_in_a_views_constant_is_found_in_public` in `tests/cli/upgrade.rs`, on a backup of each release.

**Cost:** None known. Speed was not measured.
