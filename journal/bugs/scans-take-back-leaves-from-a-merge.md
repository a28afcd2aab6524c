# Scans took empty leaves back before they could be merged

**Found by:** an existing test, after another change had shifted its timing.

**How it showed:** While three nodes scanned a queue's 1,500 emptied leaves, up to 402 of them were left after 1.5 s. More than the last two were left on four seeds of twelve.

**Cause:** A merge fetched a run of empty leaves side by side, and let each go as it came. Scans had shared the first again by the time that the last arrived, so the merge got only a few at a time.

**Fix:** Those leaves linger for up to 16 ms, and the later of two merges gives way. All twelve seeds then left two.

**Test:** `a_queue_sheds_its_old_leaves_soon_after_a_report_while_every_node_scans_them` in `crates/sql/tests/sessions/growth.rs`.

**Cost:** Another node may wait that long for such a leaf, its neighbour or their parent.
