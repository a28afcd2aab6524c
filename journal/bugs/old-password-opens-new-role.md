# A log-in that had begun ended as a later role of the same name

**Found by:** tests of guards.

**Cases:** `guards/old-password-opens-new-role`

**How it showed:** A caller paused its log-in while `ops` was dropped and made again as a superuser. The old password then opened the
new role. A change of password was outlasted too.

**Cause:** The verifier was read at the start, and the role was found by name at the end.

**Fix:** `Engine::connect` requires the role that it finds to have the very verifier that was matched.

**Test:** `a_password_that_is_retired_during_a_log_in_opens_nothing` in `crates/pgwire/tests/protocol/login.rs`.

**Cost:** A log-in that is under way while its password is set gets `28P01`, even if the password is the same.
