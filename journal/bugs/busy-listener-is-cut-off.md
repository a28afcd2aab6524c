# A busy listener is reset as if it still held locks

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/busy-listener-is-cut-off`

**How it showed:** A worker listened, claimed a job between `BEGIN` and `COMMIT`, and then read nothing for 45 s. About 120 kB of notifications closed its window, and 30 s later it was reset, having heard about 110 of 1,000. That happened directly and through the proxy, and once to a consumer of the feed. The manual's limit is 512 MiB unread.

**Cause:** Read, and not proved by a patch. `watch_client` in `crates/sql/src/session/link.rs` keeps `TCP_USER_TIMEOUT` after the locks have gone, until a single flush has 32 KiB. Many small flushes fill a window too.

**Fix:** Open, and not yet tried. It could count all bytes since the locks went. [Judging every client by its silence](vanished-client-keeps-its-locks.md) would do as well.

**Test:** `tests/cases/clients/busy-listener-is-cut-off`, which is expected to fail.
