# A move that had been given up displaced the mirror that was started instead

**Found by:** reading the fix that has a mirror remember its move. It was then reproduced in the storage crate's simulated tests.

**How it showed:** A mirror was moved, and stopped before it could claim its seat. The operator started another in its place. When the first was started again,
it took the seat, and the sound one exited as replaced. Nothing was lost, but the set had two whole mirrors until the rebuild ended.

**Cause:** Until its claim, a moved folder took any holder of its seat for the one that it was to succeed.

**Fix:** It saves where the seat was held when it arrived. A holder at any other address came later, so it is the moved folder that exits.
An empty folder still takes the seat, since starting one is how a mirror is moved.

**Test:** `a_move_that_was_given_up_does_not_displace_the_mirror_that_was_started_instead`, in `stuck_mirrors.rs`.

**Cost:** A field in format 6 of the control record.
