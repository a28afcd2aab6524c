# The feed's position waited for commits that came after the call

**Found by:** a check of random histories.

**Cases:** `promised/position-waits-for-later-commits`

**How it showed:** While writers outran the rounds, `pg_current_wal_lsn()` didn't return until they stopped. It took 19 s.

**Cause:** Each round took a new snapshot, and the call ended only once one reached its own. New slots and dropped trees waited in the same
loop. And only the ends of notes counted towards a round's size, so with long notes each round was longer than the last.

**Fix:** Each caller waits until what is sealed passes its first snapshot, and a note counts with all its pieces.

**Test:** `the_position_waits_for_no_later_commit` and `long_notes_make_no_long_round` in `crates/sql/tests/sessions/feed_losses.rs`.

**Cost:** None known. Speed was not measured.
