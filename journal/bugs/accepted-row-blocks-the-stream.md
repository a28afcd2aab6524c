# A node accepts a row that no node of its size can stream

**Found by:** a tester of the change feed.

**Cases:** `feed/accepted-row-blocks-the-stream`

**How it showed:** Nodes with 1 GiB accepted a `bytea` of 45 MB for a published table. Every try to send it ended with "out of memory for reading a large row", even on an idle node. The slot stayed `reserved`, and nothing behind that row arrived. With no limit on memory, an update of a row of 150 MB in a table with no key did the same.

**Cause:** Read, and not proved by a patch. The writer and the sender measure differently. `capture_row` in `crates/query/src/exec/capture.rs` asks for four times the values' size. `Cursor::take` in `crates/transactions/src/feed/cursor.rs` asks for three times the spelled record, at each fill, besides what it has already read.

**Fix:** Open, and not yet tried. A record's length is known, so it could be sent in pieces as it is read. Failing that, the write should be refused by the sender's measure.

**Test:** `tests/cases/feed/accepted-row-blocks-the-stream`, which is expected to fail.
