# A stream shows as a transaction that never ends

**Found by:** a tester who ran real consumers of the change feed.

**Cases:** `abroad/stream-holds-the-outbox-mark`

**How it showed:** While a PostgreSQL subscribed, the least `xact_start` in `pg_stat_activity` stood still. The manual offers that as the mark for an outbox's reader, which so got 0 of 5 events. A watchdog of long transactions found the stream too. PostgreSQL shows a `walsender` with no transaction.

**Cause:** Read, and not proved by a patch. `begin_request` in `crates/sql/src/environment/activity.rs` shows a start that only `show_pause` clears, and a stream never pauses. `backend_type` is a constant.

**Fix:** Open, and not yet tried. A streaming session should show no transaction, and the type `walsender`.

**Test:** `feed/stream-holds-the-outbox-mark` in `tests/cases` is expected to fail.
