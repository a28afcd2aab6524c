# After a rollback, a lost session was taken for a new one

**Found by:** following a lead of [another bug](moved-worker-loses-its-job.md).

**How it showed:** Storage went back to an older folder while a proxy lived on. When that resumed a session of the lost history, it ended a new client's session, and its open transaction.

**Cause:** The new life had the lost one's number. Its process IDs follow from that, and it counted its connections from zero, so a new session had all three numbers of the old ticket. No reply could pass between them, since a receipt is encrypted under its own ticket.

**Fix:** A life counts its connections, and all else that it numbers, from a random point, as it already did its transactions.

**Test:** `crates/proxy/tests/proxied/rollbacks.rs`, with the planted bug `lives-count-from-zero`.

**Cost:** A life has up to a 64th fewer such numbers.
