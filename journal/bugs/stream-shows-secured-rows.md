# A stream showed rows that row security hides

**Found by:** the testers of rights and of leads.

**Cases:** `rights/stream-shows-a-table-born-with-row-security`, `leads/stream-shows-a-secured-partition`

**How it showed:** A role without `BYPASSRLS` was sent the rows of a table that one transaction had made, loaded and then secured. It also got a row that was written to a partition after its parent had been secured.

**Cause:** The writer recorded whether the table had row security, at its transaction's first change of it. The sender went by that alone.

**Fix:** After each fetch, the sender also looks up each table that it is about to send, and its parent. That comes after the commits of all that it has fetched, and takes no lock. Having the DDL wait for the partitions' writers would have mended only the second case.

A table that was secured after a write and then dropped is judged by the write, since nothing is left of its definition. [A later fix](retired-partition-shows-secured-rows.md) made that record right for partitions.

**Test:** `feed_policies.rs` in `crates/sql/tests/sessions`.

**Cost:** A stream without `BYPASSRLS` reads each table's definition once for each fetch. Its backlog of a table is refused once that table is secured. Writers pay nothing.
