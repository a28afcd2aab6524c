# The feed fell behind a load of additions, and its lag didn't show that

**Found by:** a tester of the system's limits.

**Cases:** `peaks/feed-of-additions-falls-behind`, `peaks/position-waits-as-long-as-the-load`

**How it showed:** On a network with long round trips, 2,500 payments a second added to uniformly drawn rows, and the feed sealed about 730. Successive rounds took 2, 7 and 29 s. The slot's lag counted only sealed bytes, so neither it nor its bound noticed. Nothing was lost. Under such a load, `pg_current_wal_lsn()` and `IDENTIFY_SYSTEM` had not answered after 78 s, so no consumer could connect again.

**Cause:** A round read the rows of additions one after another, and each could wait for its leaf, for a question about its writers, or for its history. An older note's leaf is likelier to have left its node, so the lag fed itself. Fetching sixteen leaves ahead had not helped, since a leaf that is being written is only lent, or is soon taken back. A call for the position made rounds of its own, each of which waited for the head's lock behind one of the sealer's.

**Fix:** Rows are read side by side, and carried from round to round. The next round's notes and rows are gathered while this one is stored. A call for the position waits for the sealer. Each life counts its unsealed notes, which show in `baton_feed_backlog_bytes` and `baton_feed_backlog_seconds`, and count towards each slot's lag and bound. [The journal](../a-feed-that-keeps-up.md) has the figures.

**Test:** `crates/sql/tests/sessions/feed_lag.rs`.

**Cost:** The sealer keeps up to 16 MiB of rows, and two lots in place of one. While no round can be made, a call for the position gets its error 2 s later. Asking other members for their backlog takes level 4.
