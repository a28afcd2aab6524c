# The feed falls behind a load of additions, and its lag doesn't show that

**Found by:** a tester of the system's limits.

**Cases:** `peaks/feed-of-additions-falls-behind`, `peaks/position-waits-as-long-as-the-load`

**How it showed:** On a network with long round trips, 2,500 payments a second added to uniformly drawn rows, and the feed sealed about 730. Successive rounds took 2, 7 and 29 s. The slot's lag counts only sealed bytes, so neither it nor its bound noticed. Nothing was lost. Under such a load, `pg_current_wal_lsn()` and `IDENTIFY_SYSTEM` had not answered after 78 s, so no consumer could connect again.

**Cause:** Read, and not proved by a patch. `read_past_rows` in `crates/transactions/src/feed/sums.rs` fetches the rows' leaves one after another, about one for each 64 rows, which fits the rate. An older note's leaf is likelier to have left its node, so the lag feeds itself.

**Fix:** Open, and not yet tried. The leaves could be fetched side by side, or the adder could note a cold row itself. The age of what is sealed should be a metric. The cause that was read for the second case, a moving target, [has been fixed](position-waits-for-later-commits.md), and rounds were made cheaper with it, but that case still fails. In one run of a debug build on crowded cores, the calls were waiting after 93 s, though the stream had had all earlier commits for the last 21 s. That was not traced, and the first case was not run again.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
