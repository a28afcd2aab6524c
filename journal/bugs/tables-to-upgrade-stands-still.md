# `baton_tables_to_upgrade` stood still, and then fell to 0

**Found by:** testing.

**Cases:** `upgrades/tables-to-upgrade-stands-still`

**How it showed:** It showed 3000 for the whole upgrade.

**Cause:** The tables were counted only before each pass, and a table stayed listed for a second pass even if that had nothing to check.

**Fix:** A finished table is taken off the list at once, and the list is counted again during a pass.

**Test:** `the_count_of_tables_falls_as_each_is_checked` in `crates/sql/tests/sessions/upgrade.rs`.

**Cost:** Counting takes up to a tenth of a pass's time. Writers still wait for their table's turn.
