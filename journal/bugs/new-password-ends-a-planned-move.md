# A new password ends a session at its next planned move

**Found by:** [the attack on the proxy](../attack-on-the-proxy.md).

**How it showed:** After `ALTER ROLE ... PASSWORD`, the role's proxied sessions got `57P01` when a node stopped in good order or joined. PostgreSQL keeps such sessions.

**Cause:** A ticket names the password that its client proved.

**Fix:** A node that gives a session back by plan renews its ticket if the password has changed. So the proxy now asks for an idle session too, where it used to hang up. A session that loses its node still needs its password to be the same.

**Test:** `a_new_password_ends_no_session_at_a_planned_move` in `crates/proxy/tests/proxied/between.rs`.

**Cost:** One more round trip for a move that the proxy begins. A node of 0.7.0 doesn't answer, so a move from it waits 250 ms.
