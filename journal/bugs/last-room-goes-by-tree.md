# A full disk's last room goes to the wrong work

**Found by:** testing.

**Cases:** `power/delete-needs-room`, `power/drop-of-a-wide-table-needs-room`, `power/notifications-drain-the-ballast`, `recovery/report-drains-the-ballast`, `recovery/drop-on-a-full-disk-stops-reads`

**How it showed:** On a full disk, a `DELETE` of 100 rows and the drop of a wide table got `53100` for good. Notifications, or a long snapshot, used up the ballast, after which `TRUNCATE` failed too. A large drop left a node unable to take log-ins.

**Cause:** An allocation was urgent if its tree was new or fixed, whatever the statement was for. Storage gave urgent requests the room that the ballast had just freed for other writes. A felling also went on dirtying blocks that couldn't be stored, until it had the frames that are kept for readers.

**Fix:** Each new block has a need: growth, deletion or vital. Growth leaves 127 blocks in each node's reserve, which freed blocks refill first, so repeated `TRUNCATE`s cost no ballast. A deletion may have half of those and then the ballast, but leaves 4 MiB for drops. Storage restores the ballast's second half before it grants an urgent request, which also bounds nodes of 0.7.0. The annex keeps its tree when it is refused a slab. Fellings wait while the journal can't grow, and readers have an overdraft of their own.

A `DELETE` still needs room for its marks until it commits. One that needs more than the ballast's spare half is refused. The leaves that it has split stay split, so smaller deletes of the same rows then succeed, as do `TRUNCATE` and `DROP`.

**Test:** `crates/sql/tests/sessions/last_room.rs`, `urgent_requests_get_no_room_that_the_ballasts_second_half_lacks`, and the simulator's `--full-disks` under every workload. Each fails with a planted bug that takes its rule away.

**Cost:** Each node keeps 1 MiB of free blocks, and may take 2 MiB more of cache on a full disk. `CREATE TABLE`, temporary tables and notifications can now get `53100` there, like other growth. Drops pause while the journal can't grow.
