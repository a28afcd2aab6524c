# A full mirror kept the others from voting

**Found by:** testing.

**Cases:** `storage/full-mirror-blocks-a-cold-start`, `storage/full-mirror-blocks-a-restart`

**How it showed:** After a restart, a mirror with room stayed at `catching up, 0%`, and reads hung.

**Cause:** A mirror said what it had written only once all of it was in place, which a full disk never allows.

**Fix:** After 250 ms it answers up to the last staged batch, whose pages are in memory.

**Test:** The two `a_full_mirror` tests in `crates/storage/tests/storage/stuck_mirrors.rs` failed without the fix.

**Cost:** None.
