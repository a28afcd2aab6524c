# A consumer kept a lost commit, and got no error

**Found by:** reading the cost of [the fix before](rolled-back-mirror-loses-the-slots.md), and then each way in which storage goes on from an earlier state.

**Cases:** none.

**How it showed:** A consumer passed a commit on without storing its position, as Debezium does for up to a minute. Two mirrors went on without that commit. The consumer came back with its earlier position, and was served. Snapshots of three mirrors at new addresses did the same, and used the lost positions again.

**Cause:** Only a position within a leap counted as proof of a loss, and only a skip of lives made a leap.

**What can be known:** Stop one mirror, and image a second. In one history the power fails now. In another a commit is sent first, and the second is then put back. Once the third is lost, the two disks and the consumer's request are the same in both. So the answer is the same in both, and it must be an error. The second history needs two of three disks to fail, and only the operator can know that they didn't.

| Option | Verdict |
| --- | --- |
| Store a bound before a round is sent | It goes back with the disk. |
| Send only what all three mirrors have | One dead mirror would stop the feed. |
| Lose every slot | The tables must be copied again, though nearly always nothing was lost. |
| Refuse every slot until the operator resumes it | Chosen. Someone is already replacing a disk, and it costs one statement. |

**Fix:** A skip of lives or a new identity makes a leap, and puts each slot in doubt until `baton_resume_slot`. Both together still lose the slots. A leap's length is drawn at random, so that two histories that leap from one place share no positions.

**Tests:** the stories `a_consumer_that_names_no_lost_position_is_refused_all_the_same` and `three_mirrors_at_new_addresses_put_the_slots_in_doubt`. The simulator's consumers resume a slot only once for each skip of lives, and any other doubt fails the run.

**Cost:** The feed waits for the operator after these events. A rollback of every disk while all nodes restart stays unknowable, as the guarantees say.
