# A backup after `VACUUM FULL` could hold an erased key

**Found by:** an existing test, once another change had shifted its timing.

**Cases:** None on real processes.

**How it showed:** After `VACUUM FULL` had returned, the first append of the log that a backup copies still held a key of the erased table.

**Cause:** A checkpoint trimmed the log up to where it had ended at the checkpoint's start. That was within the append which was still open, and storage trims only whole appends.

**Fix:** The checkpoint goes on to the end of that append.

**Test:** `crates/sql/tests/sessions/erasing.rs`: `nor_do_the_keys_at_which_the_vacuum_has_stood`, unchanged. `crates/cache/tests/cache`: `a_checkpoint_trims_the_append_that_was_open`.

**Cost:** A checkpoint that is asked for may take one more round of writes.
