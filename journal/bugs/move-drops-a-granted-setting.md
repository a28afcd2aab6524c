# A move dropped a setting that a function had granted

**Found by:** the testers of the proxy's trunks and of applications.

**Cases:** `trunks/move-drops-a-granted-setting`, `shops/move-drops-a-granted-setting`, `move-adopts-a-new-default`

**How it showed:** A loader got `session_replication_role = replica` from a `SECURITY DEFINER` function. The proxy moved it, the setting was `origin` again, and triggers posted its rows twice. The other way round, a role's new default of `replica` reached its open sessions as they moved, and their triggers stopped.

**Cause:** A client can make its state up, so `Settings::adopt` skipped each value that only a superuser may choose, or put the role's present default in its place.

**Fix:** It does neither. From level 4 a node seals those values with the session's origin, and the next takes them as they are. Any other that the role could not give itself ends the session with `57P01`. Below level 4 the next node may be one of 0.9.0, so such a session is tied to its own.

**Test:** `crates/proxy/tests/proxied/grants.rs`, and pgwire's `proxies::state_that_is_made_up_gives_no_rights`.

**Cost:** Until `baton finalize`, such a session ends with its node. So does one whose role's default for such a setting has changed since it logged in. A superuser's session that has lost that status keeps what it had set, as one that stays does.
