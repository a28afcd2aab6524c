# Erased rows stayed in the feed's blocks after every slot had passed them

**Found by:** tests of the change feed, and tests of the operator's tools.

**Cases:** `feed/erased-rows-outlast-their-slot`, `keeping/erased-rows-stay-after-the-slot-has-passed`

**How it showed:** After `VACUUM FULL t`, a backup held all the card numbers that had been deleted from `t`, though the only slot had passed
them.

**Cause:** A purge wiped neither the unused bytes of the notes' leaves, nor the old versions of freed chunks.

**Fix:** A purge makes a round, removes the sealed notes, scrubs their trees and frees what all slots have passed. It zeroes the passed
transactions in a chunk that a slot still needs, and then forgets the history of the feed's tree. The notes' trees keep theirs, since a
round reads them as of the past. A sender or a round whose snapshot that makes too old reads again.

**Test:** The tests in `crates/sql/tests/sessions/feed_erasing.rs`.

**Cost:** `VACUUM FULL` takes a round, and fails if none can be made. A query of `pg_replication_slots` that races with it can get `40001`,
as one of the catalog can.
