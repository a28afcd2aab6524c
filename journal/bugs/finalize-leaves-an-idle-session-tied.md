# A session that is idle through `baton finalize` stays tied to its node

**Found by:** a tester of the fixes to sessions and the feed.

**Cases:** `clients/finalize-leaves-an-idle-session-tied`

**How it showed:** During an upgrade from 0.9.0, pooled sessions had a superuser's setting from a `SECURITY DEFINER` function. They sat idle through `baton finalize`, and got `57P01` at the next rolling restart. The manual ties such a session only until the finalize. Those that had run one query since then went on.

**Cause:** Read, and not proved by a patch. Such a setting moves only with a voucher, which a node gives at level 4. It sends nothing to an idle session when the level rises.

**Fix:** Open, and not yet tried. The node should vouch for its idle sessions then, or when it stops.

**Test:** None in CI. Its script in `tests/cases` is run by hand, with `BATON_090` naming the program of 0.9.0.
