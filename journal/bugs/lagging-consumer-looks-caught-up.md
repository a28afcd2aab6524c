# A consumer that is far behind shows as `streaming`

**Found by:** a tester who ran real consumers of the change feed.

**Cases:** `abroad/lagging-consumer-looks-caught-up`

**How it showed:** A consumer had read one of ten transactions, of 100 MB in all, and its `state` in `pg_stat_replication` was `streaming`. PostgreSQL says `catchup` until all has been sent, and scripts wait for the change before a switch-over.

**Cause:** Read, and not proved by a patch. `senders` in `crates/sql/src/system/publications.rs` derives the state from the text of the session's query.

**Fix:** Open, and not yet tried. It should be `catchup` until the sender has once been `is_caught_up`.

**Test:** `feed/lagging-consumer-looks-caught-up` in `tests/cases` is expected to fail.
