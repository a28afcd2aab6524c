# Slots were lost when an awaited mirror was replaced

**Found by:** fresh seeds of the simulator's `published` workload: 9200013, 9200031, 9200089, 9200095 and 9200111, of 120.

**Cases:** none.

**How it showed:** A consumer got `55000`, which said that the database was restored. No commit had been lost.

**Cause:** The rollback was a bystander. In each seed two mirrors restarted while the third got an empty disk, so they began an epoch, which skips lives. A round took any skip for a restore. An epoch loses commits only if one of the two was also rolled back, and no disk can tell whether it was.

**Fix:** Only the consumer knows what it has seen. After an epoch the stream leaps by 2^44 and goes on, and the slots stay. A consumer that names a position within the leap has seen a lost round, and loses its slot. A restore or a sole survivor has a new identity, and still loses every slot.

**Tests:** the stories `a_slot_outlasts_the_replacement_of_an_awaited_mirror` and `a_consumer_that_has_seen_a_commit_which_the_mirrors_have_lost_loses_its_slot`.

**Cost:** By itself, this [left some consumers with no error](consumer-keeps-a-lost-commit.md). So the slots now also wait for the operator.
