# Open: a drain waits for a new block server that has died

**Found by:** the list of older faults.

**Cases:** None.

**How it showed:** A server can't be emptied while some of its slices are on their way to a dead or full one. `baton status` shows that one, and draining it lets the other moves go on.

**Cause:** A team has one move at a time, and the planner knows nothing of which servers run.

**Fix:** Open, and not attempted. The map would have to record that a server is passed over as a destination, which is a new amendment.

**Test:** `a_new_server_that_has_died_holds_up_no_drain_of_another` is expected to fail.

**Cost:** None yet.
