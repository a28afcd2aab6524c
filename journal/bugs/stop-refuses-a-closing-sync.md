# A stopping proxy refused a driver's last `Sync`

**Found by:** tests of the clients.

**Cases:** `x-clients/stop-refuses-a-closing-sync`

**How it showed:** At the proxy's SIGTERM, psycopg 3's `with conn.pipeline(), conn.transaction()` raised an error, though its payment had committed.

**Cause:** That driver sends one more `Sync` as it leaves a pipeline. The proxy passed one on only behind a reset.

**Fix:** `Sync`, `Flush` and `Close` run nothing, so they are never a reason to refuse an exchange.

**Test:** `a_stopping_proxy_passes_on_an_exchange_that_runs_nothing` in `crates/proxy/tests/proxied/resets.rs`.

**Cost:** None.
