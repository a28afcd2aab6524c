# A restore from before the first slot used its original's positions

**Found by:** tests with real consumers, and tests of earlier leads.

**Cases:** `abroad/restore-repeats-the-positions`, `plans/restore-repeats-feed-positions`

**How it showed:** The restored stream began at 2^24 again. A consumer that had kept its position got 103 of 300 new payments, with no
error.

**Cause:** Only the feed's head could notice a restore, and that backup had none.

**Fix:** A new feed begins with a leap of random length, unless no life has ended yet. That also covers a snapshot or a copied folder, which
nothing else marks as a copy. After a restore or an override, the position with no feed and each leap also start from a floor that grows
with the skipped lives, so they are higher than the original's. A feed that is off leaps as soon as it is asked for its position.

**Test:** `a_copy_from_before_the_first_slot_shares_no_position_with_its_original` in `crates/sim/tests/stories/feed.rs`.

**Cost:** Most first slots now begin above 2^44. A feed that 0.9.0 made after such a restore keeps its positions, since nothing shows what
the original's were.
