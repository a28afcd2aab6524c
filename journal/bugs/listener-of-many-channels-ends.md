# A proxied listener with many channels ends when a reply is lost

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/listener-of-many-channels-ends`

**How it showed:** A session with 1,000 channels committed an update that changed none of them, and its node died before the reply arrived. It got the reply, and was then closed. With 100 channels it went on. With 100,000, each statement took 48 ms.

**Cause:** Read, and not proved by a patch. `Noted::changes` in `crates/sql/src/session/proxied/changes.rs` keeps the position and all channels in one entry. The position keeps moving, so each receipt has all channels, and passes its 40 KiB.

**Fix:** Open, and not yet tried. The position should have an entry of its own. `Drawn` has the same shape.

**Test:** `tests/cases/clients/listener-of-many-channels-ends`, which is expected to fail.
