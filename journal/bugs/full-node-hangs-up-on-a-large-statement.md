# A statement that found no room lost its connection

**Found by.** Tests of the later fixes to sessions and rows.

**Cases.** `full-node-hangs-up-on-a-large-statement`

**How it showed.** On a node that was short of memory, an `INSERT` of 6 MB outside a block lost its connection, where it should get `53200`.
No release had it.

**Cause.** It failed before it was parsed, so [its exchange still counted as a reset](timeout-fails-a-reset.md).

**Fix.** A text of over 4 KiB is no reset.

**Test.** `crates/sql/tests/no_room.rs`: `a_text_that_finds_no_room_to_be_parsed_is_told_so`.

**Cost.** None.
