# A rival for the third seat panicked

**Found by:** a test for an old lead: nothing had tried two rivals for that seat.

**Cases:** none.

**How it showed:** During a growth, a second new server was started for the third seat while the first still ran. It ended with an index out of bounds. No write was lost, at any of 60 moments.

**Cause:** Its survey had come to show all three seats held, and `vacant_seat` then chose a fourth.

**Fix:** There is no fourth seat, so the server waits and looks again.

**Test:** `two_rivals_for_the_third_seat_lose_no_write` in `crates/storage/tests/storage/lost_newcomers.rs`.

**Cost:** None known.
