# After a kill, a long log was read again for each block

**Found by** tests of histories and of the core.

**Cases:** `histories/k5-long-log-is-read-for-each-block`, `core/sliced-replay-stalls`

**How it showed.** After one kill, with little or no load, a read of 200 rows took 12 to 28 s.

**Cause.** A log could be as long as its writer's whole allowance for copies, so its larger index never fitted a like reader, let alone a smaller one. The reader then read all of the log again for nearly every block that was asked for.

**Fix.**
- A log's bound is a third of that allowance, on the member that has least. Members tell each other theirs at each view. When a small node joins, the bound comes down with the trims, so that writers do not stop.
- A dead log's copy no longer gives way to a live one's.
- A log that still does not fit, at a cold start or after many deaths, leaves a Bloom filter for each 32 KiB. A request reads only the parts that may change its block, and does not queue behind the background's slices.

The filters alone are not enough, since [a hot block's changes lie in every part](unfitting-log-of-updates-stalls.md).

**Test.** cache `long_logs::a_log_is_kept_short_enough_for_the_member_with_the_least_memory`, `two_dead_logs_at_their_bound_fit_in_one_reader` and `requests_for_a_long_dead_logs_blocks_do_not_each_read_all_of_it`,
which read 44 parts for each block without the fix. sim `long_logs::survivors_answer_promptly_after_the_death_of_a_node_with_a_long_log`.

A log of 1.7 GB that 18f433c left opened whole on a node with 1 GiB, with the right sums and a sound `baton check`. Its replay took 151 s. That was one run on real processes. `a_log_of_many_times_its_memory_opens_whole_on_a_lone_small_node` tells it in small.

**Cost.** One node with little memory shortens every node's log, so all store their blocks more often. Two messages between nodes changed.
