# An addition still locked some rows that were older than its column

**Found by:** testing.

**Cases:** `audits/old-row-still-takes-a-lock`

**How it showed:** A second addition got `55P03` if the first one's transaction had run any DDL, or if an earlier added column had a long default.

**Cause:** Defaults go into a committed version, so any write to the catalog ruled them out. And a row's fields go by position, so every default before the column was copied into the cell, where it did not fit.

**Fix:** A transaction with DDL takes the defaults from the table's committed definition. From level 2 on, a one-byte mark stands for a long default that the addition does not need.

**Test:** sql `additions::wide_rows::an_old_row_takes_additions_past_long_defaults_and_after_other_ddl`.

**Cost:** A new kind of field in rows, at level 2.
