# `baton finalize` asked only one mirror about older archives

**Found by:** `the_level_is_not_raised_while_an_older_program_follows_the_logs`, when a change gave its seed another run.

**Cases:** None.

**How it showed:** The level was raised though an archive of the older release followed the logs, which would then have stopped.

**Cause:** A follower's hold is only sure to be on a majority of the mirrors. The one mirror that proposed the new view looked at its own holds alone.

**Fix:** A majority of the mirrors must first allow the level.

**Test:** That one, which now runs 25 seeds, the failing one among them.

**Cost:** One round trip in `baton finalize`.
