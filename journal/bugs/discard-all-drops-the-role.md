# `DISCARD ALL` gave a session its login role's rights

**Found by.** Testing.

**Cases.** `clients/discard-all-drops-the-role`

**How it showed.** A session that began with `role=reader` became its login role after `DISCARD ALL` or `RESET SESSION
AUTHORIZATION`.

**Cause.** Resetting `session_authorization` set `role` to `none`, and `RESET ALL` leaves `role` alone.

**Fix.** That reset restores the role that the session began with.

**Test.** sql `endings::a_reset_returns_to_the_role_that_the_session_began_with`.

**Cost.** None.
