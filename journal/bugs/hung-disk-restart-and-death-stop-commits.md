# A hung disk, a mirror's restart and a node's death stopped commits

**Found by:** the simulator, in seed 31270025 of `--workload bad-disks` at 03a9709e.

**Cases:** None.

**How it showed:** One mirror's disk hung. Another restarted, and took writes after 3 s. A node died 0.1 ms later, and that mirror then waited for the third until the disk came back.

**Cause:** The hung mirror can't save a claim, so it counted as absent, and the restarted one needed every member to vouch for it. A commit can pass before they have, since the hung mirror still gives ticks. The cause was read from the account of that run, and shown by the test below. The seed was not run again at its commit.

**Fix:** A hung mirror answers a claim that both others have saved, without saving it. The restarted one then compares itself with that mirror's logs and table of versions, which are in memory, and needs nobody to vouch. It still waits if it lacks a write that only the hung disk has.

**Test:** `a_hung_disk_a_restart_and_a_members_death_together_stop_nothing_and_lose_nothing`, with a planted bug.

**Cost:** The comparison takes a round trip for each 1,024 blocks. It ends early once the members have vouched.
