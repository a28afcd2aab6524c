# A node whose blocks or log reads never arrived stayed a member

**Found by:** testing, and the simulator's seed 900296 at 18f433c.

**Cases:** `network/blocked-block-writes-go-unnoticed`, `network/blocked-log-reader-stops-recovery`

**How it showed:** With a wrong MTU between one node and storage, `CHECKPOINT` hung on every node, or a dead node's log was never read and all
payments stopped. In the seed's trace, the victim's writer waits for a checkpoint, so it never makes the append that would give it away.

**Cause:** A node watched only its appends, ticks and block reads. Block writes and log reads have connections of their own, on which a slow disk may
rightly give no answer for long.

**Fix:** While any such request is unanswered, the watchdog tests the path to storage with 12 KiB on a new connection, again and again. A test that
passes counts as an answer. Otherwise the wait counts as a blocked log.

**Test:** Both stories of `crates/sim/tests/stories/blocked_paths.rs` failed without the fix.

**Cost:** A node that waits over 83 ms for a block makes up to about ten test connections a second to each mirror. Not measured.
