# A deadlock of pipelines hides for eight seconds

**Found by.** `baton-sim --seed 320155 --block-servers` at `92775a33`, and seeds 400396 and 401084 at `dbbcbfab`. That was 3 of 2,300 fresh seeds.

**How it shows.** Statements that lock rows wait for 7 or 8 s, and `Progress` fails. The faults just before it had nothing to do with it.

**Cause.** A pipeline gives way to a row's holder for up to a second, and that wait is no part of the search for deadlocks, because the pipeline is meant to hold nothing yet. But it may have inserted a key,
or be the end of a block whose earlier statements have locked rows. If the holder waits for one of those, they are deadlocked. The pipeline then gave up and joined the line, got its turn, stepped aside to gather,
and gave way again, eight times over. Each log has those two marks once a second.

**Fix.** A transaction that holds a row gives way to nobody, and none gives way twice to one holder. A deadlock is thus found a second late at worst.

**Tests.** transactions `turns::a_block_that_holds_a_row_and_ends_in_a_pipeline_gives_way_to_nobody` and `a_pipeline_gives_way_only_once_to_a_holder_that_waits_for_it`.
