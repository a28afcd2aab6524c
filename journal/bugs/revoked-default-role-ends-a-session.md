# The loss of a role that a session had left ended it at its next move

**Found by:** the tester of clients.

**Cases:** `revoked-default-role-ends-a-session`

**How it showed:** Sessions had logged in with a default role, and had chosen another. The first was revoked, and a planned move gave them `57P01`.

**Cause:** A move sets the session's initial values as its client would, the role among them.

**Fix:** An initial role that can't be set is only remembered. `RESET ROLE` then fails, as it does in a session that has stayed.

**Test:** `a_first_role_that_has_been_lost_fails_only_the_return_to_it` in `crates/proxy/tests/proxied/grants.rs`.

**Cost:** None known.
