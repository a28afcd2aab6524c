# A stop closes behind a commit's reply that its client has yet to read

**Found by:** [the rehearsal of upgrades](../rehearsing-upgrades.md).

**How it showed:** Rust's blocking driver reported a closed connection for a stored payment, if its thread stalled for over half a second while its proxy or node stopped.

**Cause:** That driver drops a reply that it reads together with the connection's end, and a silent client was closed after half a second.

**Fix:** The connection stays open until the client's next request, until 5 s after the reply, or until the drain's time is nearly up. No server can do more for a client that stalls past its exit, which ends the connection too.

**Test:** `a_stop_sends_nothing_behind_a_commit_that_its_client_is_slow_to_read` in `crates/proxy/tests/proxied/moves.rs`. The payers of `tests/cli/rolling` use the blocking driver again. `a_stop_sends_nothing_behind_a_commit_whose_client_stalls_past_the_drain` is expected to fail.

**Cost:** With a client that has just gone idle, a stop takes up to 1.75 s by default, where it took 0.5 s. The process takes no new client meanwhile.
