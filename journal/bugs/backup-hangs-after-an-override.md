# A backup hung after an override

**Found by:** testing.

**Cases:** `disks/backup-hangs-after-an-override`

**How it showed:** After `--sole-survivor` or `--accept-older`, `baton backup` never ended until a node had run.

**Cause:** `secede` emptied the holds, and with them the decided ends of the logs, so no log was ever settled.

**Fix:** The holds learn the override's decree.

**Test:** `a_sole_survivor_is_backed_up_before_any_node_has_run` failed without the fix.

**Cost:** None.
