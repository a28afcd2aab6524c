# `NOWAIT` waited if its pipeline went on to update the row

**Found by:** testing.

**Cases:** `hot-rows/nowait-waits-before-its-update`

**How it showed:** `FOR UPDATE NOWAIT` and `SKIP LOCKED` took 1 s behind a slow pipeline.

**Cause:** Each statement decided alone whether its rows were gathered, and the later update had the pipeline give way to the row's holder.

**Fix:** A pipeline or call with such a lock gives way to nobody.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `nowait_does_not_wait_for_the_sake_of_a_later_update`.

**Cost:** Such a pipeline may hold its first row while it waits for a later one.
