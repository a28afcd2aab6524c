# One mirror's slow clock set the time while another mirror was down

**Found by:** tests of the cluster's time, before its first release.

**Cases:** none.

**How it showed:** One mirror's clock was a day behind, and another mirror was down. Nodes that restarted ran at half speed until that was back. After a cold start the time went back by the day, since the stored time was taken for a wild one.

**Cause:** Of two measured clocks, the highest that a majority has reached is the lower. That guards only against one that is ahead.

**Fix:** The time that was given out so far is the third witness. If it is nearer to the higher clock, the node goes by that. A stored time is wild only if it is an hour past both.

| Option | Why not |
| --- | --- |
| The node's own clock is the third witness | It may share a machine with the mirror that is a year ahead, and a leap can't be taken back. |
| Always take the higher if the given time is nearer to it | After the sound clocks are set back, one that is ahead could double the error at each step. So the node's own clock must agree, or else it only goes on at full speed. |

**Test:** `times::a_mirrors_slow_clock_counts_for_nothing_while_another_mirror_is_down` in `crates/sim/tests/stories`, with the planted `rule-27-slow-mirror-of-two-sets-the-time`.
