# One row takes only about 70 additions for each round trip

**Found by:** a tester of the system's limits.

**Cases:** `peaks/additions-to-one-row-have-a-cap`

**How it showed:** At a round trip of 6.5 ms, one row took 11,000 additions a second while the cores were idle. The others waited under `question`. The manual gives no such cap.

**Cause:** Read, and not proved by a patch. A cell has room for about 250 open additions (`NodeState::admit` in `row/addition/store.rs`). Each keeps its place through the holder's flush, the answer, a tick, its own flush and its ending. That fits the rate.

**Fix:** Open, and not yet tried. One entry could stand for all of a node's additions in a batch, or open ones could overflow the cell.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
