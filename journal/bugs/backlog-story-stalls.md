# One seed of the backlog's story never ended

**Found by:** `SEEDS=0..30 cargo test --workspace --test backup backlogs`, with a65f239d's change on an earlier commit. CI runs seeds 0 to 3.

**What happens:** `a_backlog_outlasts_restarts_of_storage_until_it_is_released` passes the simulator's limit of polls. Run singly, seeds 0 to 28 pass, and 29 had not passed after 12 s.
That seed has three mirrors, all of which lose power while a backup holds a long backlog. No assertion about data failed.

**Cause:** The test's. Seed 57 showed it again at 75babd77. All mirrors were in sync, and commits went on at 4,400 a second. But the story's follower asks for its hold only at the start, and a trace showed that only two mirrors took it. The story waited for the journal of the third to grow. A real follower renews its hold, and so reaches all.

**Fix:** The story watches the longest journal. Its last check, that the backlog is freed, now holds for every mirror.
