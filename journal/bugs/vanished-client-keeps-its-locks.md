# A vanished client keeps its locks if bytes to it are unacknowledged

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/vanished-reader-keeps-its-table`, `clients/vanished-loader-keeps-its-rows`

**How it showed:** A client's machine vanished during a query of a read-only transaction. A minute later its table lock still gave a migration `55P03`. Another vanished while its `COPY` waited for a key with more data on the way, and its rows were still locked after 51 s. The manual promises 30 s, directly and through the proxy. By TCP's rules both last about a quarter of an hour.

**Cause:** Read, and not proved by a patch. The kernel sends no keepalives while it has unacknowledged bytes, so only `TCP_USER_TIMEOUT` could end these. `watch_client` in `crates/sql/src/session/link.rs` sets that at a flush, and only if `may_block_others`. That leaves out a reader's table locks. The loader's last flush came before its first lock, and its unacknowledged bytes were those of the probe for a hang-up.

**Fix:** Open, and not yet tried. Every client should be judged by how long the kernel has heard nothing from it, whatever it holds. Only the limit on a closed window should depend on locks. That would also cure [the busy listener](busy-listener-is-cut-off.md).

**Test:** `tests/cases/clients/vanished-loader-keeps-its-rows`, which is expected to fail. `vanished-reader-keeps-its-table` is run by hand.
