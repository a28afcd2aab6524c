# A proxied listener that pauses in a long result loses its place

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/slow-listener-loses-its-place`

**How it showed:** A listener with no unread notification paused for 135 s within a long result, while other channels were in use. When its node died it got `57P01`, "may have missed a notification".

**Cause:** Read, and not proved by a patch. `Connection::remind` in `crates/pgwire/src/connection/proxied.rs` can't send the listener's position while a flush is blocked. So the proxy's copy falls behind what is trimmed.

**Fix:** Open, and not yet tried. The position should travel past the waiting replies.

**Test:** `tests/cases/clients/slow-listener-loses-its-place`, which is expected to fail.
