# The feed's position waited for commits that came after the call

**Found by:** a check of random histories.

**Cases:** `promised/position-waits-for-later-commits`

**How it showed:** While writers outran the rounds, `pg_current_wal_lsn()` didn't return until they stopped. It took 19 s.

**Cause:** Each round took a new snapshot, and the call ended only once one reached its own. New slots and dropped trees waited in the same
loop. And only the ends of notes counted towards a round's size, so with long notes each round was longer than the last.

**Fix:** Each caller waits until what is sealed passes its first snapshot, and a note counts with all its pieces. Rounds also keep up
better. A life sends its notes whole, where the sealer fetched their pieces' leaves one note after another. And a busy life gets the room
that idle ones leave in a round: a simulated run with ten nodes and tiny limits sealed one or two notes a round, and waited 19 s.

**Test:** `the_position_waits_for_no_later_commit`, `long_notes_make_no_long_round` and
`a_busy_life_gets_the_room_that_idle_ones_leave_in_a_round` in `crates/sql/tests/sessions/feed_losses.rs`.

**Cost:** None known. Speed was not measured.
