# One seed of the backlog's story never ends

**Found by:** `SEEDS=0..30 cargo test --workspace --test backup backlogs`, with a65f239d's change on an earlier commit. CI runs seeds 0 to 3.

**What happens:** `a_backlog_outlasts_restarts_of_storage_until_it_is_released` passes the simulator's limit of polls. Run singly, seeds 0 to 28 pass, and 29 had not passed after 12 s.
That seed has three mirrors, all of which lose power while a backup holds a long backlog. No assertion about data failed.

**Cause:** Unknown. The story waits for commits without a limit, and doesn't restart a node whose life has ended meanwhile, so the test may be at fault. But storage may also have failed to come back.
To tell, give `restart_storage` and `until_journal_has` a deadline, and print the lives and the mirrors' states.
