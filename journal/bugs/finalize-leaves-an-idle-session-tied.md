# A session that was idle through `baton finalize` stayed tied to its node

**Found by:** a tester of the fixes to sessions and the feed.

**Cases:** `clients/finalize-leaves-an-idle-session-tied`

**How it showed:** During an upgrade from 0.9.0, pooled sessions had a superuser's setting from a `SECURITY DEFINER` function. They sat idle through `baton finalize`, and got `57P01` at the next rolling restart. The manual ties such a session only until the finalize. Those that had run one query since then went on.

**Cause:** Such a setting moves only with a voucher, which a node gives at level 4. It sends nothing to an idle session when the level rises.

**Fix:** An idle session that is tied below level 4 sends its note again twice a second, and the first after the rise has the voucher. To vouch only when the node stops would not have helped at its crash.

**Test:** proxy `grants::finalize_frees_it_though_it_is_idle`.

**Cost:** Two notes a second for each tied session, during the roll only.
