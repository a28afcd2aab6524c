# Changed tests, checked by a model that wrote none of them

This covers every line that was removed or changed in tests, checkers and CI from 18f433c to 52ebf06, also in tests that were added in between.
`.ci` is unchanged, and no test was switched off. *Ran* means that the earlier or stricter form was run on the new code. The rest was read.

## Weaker, and since restored as each row says

| Test | Commit | What changed | Verdict | Reason, and what restores it |
|-|-|-|-|-|
| `race_the_commit` | 0a60837 | Any race may end in `57P01`. | Weaker | `a_look_up_races_the_commit` has no fault, yet now passes if a question ends the session. **Restore:** allow `57P01` only for `Id::Current` in `a_look_up_waits_for_a_frozen_node_to_be_fenced`, and only `40001` elsewhere. Ran: those are the codes that occur. |
| `members_cannot_vouch_…` | 2ac54d0, 08c0402 | A further link is cut, and late packets are dropped, so nobody can tell that the folder is older. | Weaker: the first story is gone | The new story is sound, and catches the planted bug. Ran the first: it fails, and not only on `Unproven`. The folder is now found out, the other two begin an epoch, and the running member gets `Fenced` in 5 of 6 seeds, where it used to read on. No data is lost. **Restore:** keep the first story too. Allow `Unproven` or `Rebuilding`, let the member's read give the block or `Fenced`, and require a new life to read the block. That passes 6 seeds and catches the planted bug. Record the ended lives as a cost. |
| `a_name_that_is_not_resolved_again_is_noticed` | 443eb9b | It searches 200 seeds for a loss, not 8. | Weaker | The limit was raised to make it pass. **Restore:** `0..8`. Ran: seeds 1, 4 and 7 show a loss. Only 12 of 40 do, so 8 seeds miss by luck about once in 17 changes. A lasting form requires a violation in *each* of 8 seeds (all 40 have one), and a loss within the 40 that the sound code runs. |
| `shipped_work_means_what_local_work_does` | 52ebf06 | A seed with too few errands runs on, up to 800 actions. | The comparison is as strict. Its floor is weaker | All earlier actions are still compared, and 41 errands still required. But a share of 5% now passes, where 10% was needed. Ran: 400 actions ship 40 to 82, and 1,452 over the 24 seeds, so the 40 was chance. **Restore:** also require over 1,200 in all, counting each seed's first 400 actions. The old floor implied 984. |
| cli `a_session_ends_when_its_node_is_evicted_…` | 0a60837 | It wanted exactly `40001`. It now takes `57P01` or any error with no code. | Weaker | The session rightly ends, but `57P01` is promised inside a block, and this passes without it. The simulated tests do require it. **Restore:** read before sending `COMMIT`, as with `client.notifications().blocking_iter().next()`, and require `ADMIN_SHUTDOWN`. Not run. |

## As strict, or rightly changed

| Test | Commit | What changed | Verdict | Reason |
|-|-|-|-|-|
| `every_planted_bug_is_caught`, `ticks.rs` | e20cbd1 | The tick bug has a workload of its own, and an assertion catches it. | As strict | The seeds and limits are unchanged. The old test took an assertion as a catch too, and this one now guards every simulated run. No test shows any more that a client's checker would notice that bug. |
| `lives.rs`: idle session, open block, implicit transaction, tied session, node that stays out, unknown outcome | 0a60837 | A closed session replaces `40001` and going on. | Rightly changed | A session ends with its node's life. Each answer is still exact, the data is still read back, and there are more cases. |
| `lives::a_node_that_is_cut_off_shows_nothing_…` | 0a60837 | One exact answer, not two prefixes. | Stricter | |
| `lives::replies_that_are_taken_back_…`, `a_session_whose_unlock_is_taken_back_…` | 0a60837 | A timeout under silent storage replaces an eviction. | As strict | No session outlives an eviction. The same effects are checked. |
| The drain's tests in `lives.rs` | 0a60837, e08a603 | `ReadyForQuery` follows the first `57P01`, and says "failed". | Rightly changed | Exact answers, and the close is still required. |
| `an_evicted_node_…`, both rule-5 planted bugs | 0a60837 | New answers, and two new bugs for the two old. | As strict | The old bugs lay in deleted code. Each half of the new rule has one. `Lost` could also be a hang, but `lives.rs` requires the close. |
| transactions `the_next_id_goes_…`, `an_advisory_lock_outlasts_…` | 0a60837 | `is_tied_to_life` is gone. | As strict | They ask for the same ID, and for the lock itself. |
| The simulator's SQL client | 0a60837, 6df838e, f39cedb, 1dbfe17 | Drivers' habits and migrations are added. An orderly close counts as an abort. | Stricter | Any `COMMIT` tag counts as an acknowledgement, and no retryable error may follow one, but for a drain's. |
| The same | 35892a3 | No second `Sync` just before `ROLLBACK TO`. | The test was wrong | That rightly revives the block. Only this one place is left out, of a habit that is new. |
| `checks/rules.rs`, rule 2 | 08c0402 | A repair may lower a damaged block's version on one mirror. | The checker was wrong | Only down to the version that a majority had, which the checker counts itself. 18f433c repaired in the same way. It takes the server's word that the block was damaged. No entry in `journal/bugs/` gives the reason. |
| `faults/disks.rs` | 08c0402 | A flip stays inside its file. | As strict | The same draws, and each still flips a bit. |
| `lose_the_third_while_one_catches_up` | 08c0402 | A variant hides one mirror from the other, and waits 2 s. | As strict | The variant keeps `Hole`, the override and the planted bug. The first story stays as a test of its own. Ran: it is still refused, now with `TooFew`. |
| `two_mirrors_bring_back_a_retired_log_…` | 08c0402 | The planted bug moved to a scripted story. | As strict | The random test stays under a new name, with its seeds and checks. The script also requires that the two go on, and have the write. |
| `disasters.rs`, `cluster.rs`, the simulated disk and sockets | 08c0402, 2ac54d0, aa227c1, 7141979, 0a60837 | New faults, and a shared helper. | As strict | The new faults are off unless a test asks. Only the new disaster forgives IDs, of lives that no folder had heard of. |
| `test_haproxy_keeps_the_clients_…` | f5af146 | "not serving" replaces "closed the connection". | Rightly changed | A cancel must pass, so the node refuses the log-in in place of the proxy. |
| `compare races` | abe6458 | A trigger gives PostgreSQL Baton's `40001` for a retaken key. | Rightly changed | No schedule is dropped, and a missing or a needless `40001` still differs. One more read is compared. |
| `compare calls` | 257df74 | It skips `right(…, -2147483648)`. | The reference was wrong | Only that argument, and only if the server shows the overflow. A recorded case covers it. |
| wire `a_frames_length_says_nothing_…` | ce29fdc | It replaces the test of compression. | Rightly changed | Nothing is compressed. `messages_of_every_size_…` still sends long encrypted messages. |
| `a_connection_that_waits_for_a_slow_disk_is_kept` | 76832f0, a53967f | A slow read replaces a slow write. | The test was wrong | Ran: the write's form fails in just the same way under the old rule, so it said nothing of the fix. The read waits longer, and its time is checked. |
| `a_transaction_whose_id_was_called_aborted_…` | c77db04, 1ee709f | A case was dropped, and put back with its fix. | As strict | |
| `a_stopped_setval_…`, `a_pipeline_does_not_wait_…`, `a_pipeline_keeps_its_turn_…`, `a_long_text_of_cheap_statements_…` | c77db04, dd0c424, 5853b1e, 4ad68be | New tests were given other set-ups. | As strict | Their limits and the properties that they require are the same. |
| `what_was_renamed_…`, `an_index_of_the_whole_row_…`, `savepoints_and_settings_need_room` | 6e05862, 655b2c8, a43879e | More seeds or cases. | Stricter | |
| `a_damaged_table_does_not_keep_…` | b71bf48 | It damages only files of blocks. | As strict | It still requires damage, and `XX001`. |
| The backup's stage, harnesses, imports, comments | cc9c393, c5c5b75, b49dcb3 and others | Helpers moved, and signatures changed. | As strict | Every assertion is kept. |

## From 52ebf06 to f9cc526

Read, and not run, by another model that wrote none of them. The three weaker ones have since been restored as it asked.

| Test | Commit | What changed | Verdict |
|-|-|-|-|
| `exchange` in node's `ports.rs` | c4971a5 | It waited 2 s, not 1, in three older tests too. | Weaker |
| `a_mirror_that_was_down_while_both_others_moved_…` | 84a212d | A new cold start doubled the old case's limit. | Weaker |
| `a_server_with_an_unreadable_sector_grows_…` | 38dea13 | Split and reversed, since it required what lost data. Three of its checks went. | Rightly reversed, but weaker |
| The five tests above | 1a87684 | Restored. | As asked |
| The simulator's SQL client and disk | 2aee50a | Errors of damage are excused once several disks were unreadable, in new tests only. | As strict |
| `a_child_that_waited_for_its_parent_…` | 88bdbab | No longer expected to fail, and covers four kinds of key. | Stricter |
| `crowds.rs`, storage's `renames.rs`, `a_low_file_limit`, `greed.rs`, `compare.sh`, `cluster.py` | Several | Options and shared helpers. | As strict |

## From 388f378 to 70133c0

Read, and not run, by another model that wrote none of them. None is weaker, and no fault test's limits, timing, workload or seed changed.

| Test | What changed | Verdict |
|-|-|-|
| `test_haproxy_passes_on_the_reset_of_a_killed_node` | It is now `test_haproxy_resets_the_clients_of_a_failed_node`, must pass, and adds a freeze and the proxy's death. | Stricter |
| cli `format_3.rs` | It is now `formats.rs`, and adds errors, a log-in, backups and format 4. | Stricter |
| `create_table_as_refuses_a_parameter_as_unsupported` | `a_table_can_be_made_from_a_query_with_parameters` demands the rows instead. | Rightly changed |
| The simulator's `bad_disks.rs` | It is now `workloads.rs`, with the same seeds and scenario. | As strict |
| `moving_keys.rs` | It adds planted bugs and four workloads. | Stricter |
| `metering.rs` | A chain of `EXISTS` must now give its rows, and is no longer refused. | Rightly changed |
| Expected failures of fixed bugs | Each must now pass, in place or as a test elsewhere. | Stricter |

A third model read the tests that lost lines from there to cda5fef, and found each as strict as before.

## From d6201bc to 8aae139, and three older commits

Read, and not run, by a second reader that wrote none of them. `.ci` is unchanged, and no test was switched off.

| Weaker test | Commit | What changed | Reason, and what restores it |
|-|-|-|-|
| `a_half_rebuilt_mirror_with_an_unconfirmed_append_…` | 5920bad | It must now pass, on 8 seeds. But the mirrors stop after 20 ms, not 100. | The timing changed with the fix, so the story that failed is no longer run. **Restore:** 100 ms where the append reaches neither of the others. |
| Four stories in `damage.rs` | 5e6f03e | Every statement has 1 s, where it drew 200 ms, 1 s or 8 s. | A drawn limit was wrong for `VACUUM FULL`, but the other statements met it. **Restore:** the draw for those. |
| `a_backup_that_waits_for_an_epoch_…` | 405f454 | It needs 3 backups in 40 seeds of each kind, not 4 in 6. | The old seeds still run, and more backups are compared. But only the odd seeds were luck. **Restore:** `0..6` for the even kind. |
| `test_haproxy_resets_the_clients_of_a_failed_node` | f6545d5 | Any bytes may come before the reset. | The proxy now sends one on purpose, and an orderly end still fails. **Restore:** allow only nothing, or `N`. |
| `the_leader_of_a_queue_is_as_old_…` | f1ce398 | `the_leader_of_a_queue_goes_first_…` replaces it. | Rightly, since a leader now passes the queue. But one that finds four express claims still queues by its age, and that has no test. **Restore:** the old story behind four such claims. |
| `new_mirrors_are_not_in_sync_while_…` | 3d32957 | Three checks came back, but the read of the bad block may hang. | Before 38dea13 it had to fail. **Restore:** require `Ok(Err(_))`. |

Each has since been restored as its row says.

| Other test | Commit | What changed | Verdict |
|-|-|-|-|
| `a_server_with_a_sector_that_is_bad_for_good_…` | d8e924c | It asks for three mirrors that outlast the first, in place of `in sync`. | The test was wrong: another forbids `in sync` in the same state and seed |
| `a_statement_that_takes_too_long_to_plan_is_refused` | 8128f49 | Windows replace aggregates, which must now give their values in a new test. | As strict |
| `a_small_node_can_use_all_of_its_budgets_at_once` | 490f031 | The limit is 10 MiB higher, but the cache is 24 MiB larger, with more rows. | Stricter |
| `upgrade.rs`, `leftovers.rs` | 5f07b0d, 4ce274c | Where an index was set aside, the check must name it and nothing else, in place of `sound`. | Rightly changed |
| `own_changes.rs` | 0f96816 | `CREATE TYPE` no longer stores earlier changes, so a new test does that with `CREATE ROLE`. | As strict |
| cli `errors.rs`, `backup.rs`, `formats.rs` | 1830674, 8aae139, 03ae09e | Higher versions, and the folders of 0.4.0. | Stricter |
| `a_load_that_one_node_serves_…` | f1ce398 | A shared helper and a larger table, with the same seed, rate, rows and limit. | As strict |
| recovery's tests in `hot.rs` | 1cb6596 | A block with a gap waits for the other log, and must end as the exact page. | Rightly changed |
| `check_block` in storage's `load.rs` | 34a479d | It checks the new kind of read too. | Stricter |
| The trees' checker | 22c5d36 | It accepts a retired block, unless a tree or a free list names it. | Rightly changed |
| The simulator's faults, harnesses, `mending.rs` | Several | New workloads, options and helpers. The old workloads draw as before. | As strict |
| Other expected failures of fixed bugs | Several | Each must now pass, with the same story. | Stricter |
| `ports.rs`, `stuck_mirrors.rs` | 3d32957 | The older cases have their old limits again. | As asked |
| Two tests of unique indexes in `upgrade.rs` | 657f7b2, d6201bc | Added as expected failures, and then only that mark was removed. | Stricter. They take any error, but `leftovers.rs` requires `55000` |
| `the_leader_of_a_queue_is_as_old_at_its_next_row_as_at_the_first` | f1ce398 | A leader now passes the gate, which a new test demands. One behind four others still keeps its age there, and the old story is told of that one. | Weaker, and then restored as asked |

After that reading, `a_name_that_is_not_resolved_again_is_noticed` failed: false errors gave its planted bug away in all of 150 seeds, before any loss could. Its search for a
loss now goes past four such errors, on the same 40 seeds. Its other check, and the test without the planted bug, still excuse none. A second reader found it as strict.

## The six restorations

Read, and not run, by a model that wrote none of them. Each is as its row asked, and still stands.

| Test | Commit | What it requires again |
|-|-|-|
| `a_half_rebuilt_mirror_with_an_unconfirmed_append_…` | 232caea | 100 ms, on all 8 seeds. Only the newer story, whose append is confirmed, has 20 ms. |
| Four stories in `damage.rs` | 232caea | The drawn patience, for all but `VACUUM FULL`. |
| `a_backup_that_waits_for_an_epoch_…` | 232caea | A backup from each of seeds 0, 2 and 4, and three from odd seeds. |
| `test_haproxy_resets_the_clients_of_a_failed_node` | 232caea | A reset, after nothing or one `N`. |
| `new_mirrors_are_not_in_sync_while_…` | 232caea | An error from the read, and no hang. |
| `a_leader_behind_four_others_is_as_old_…` | f87ef2f | The old order and its 100 ms, behind four express claims. |

ffd8298 only gave `nobody_waits_five_seconds_…` a parameter, and the old test keeps its delays, seed and limit.

## From a20f037 to 8c4817e

Read, and not run, by the same model. This includes tests that were added in between. `.ci` is unchanged, no test was switched off, and none in the repository is weaker.

| Test | Commit | What changed | Verdict |
|-|-|-|-|
| `a_rows_queue_goes_on_after_an_eviction` | 1c28aaa | It must now pass, with the same seed. | Stricter, though the fix changes that seed's run |
| `a_long_deadlock_through_a_table_…` | 3042627 | The ring's reader waits for a second table that the change holds. The timing and the limit are the same. | Rightly changed: the first ring's victim is now the change, which a new test requires within the same 1.5 s |
| `a_block_that_is_damaged_on_two_mirrors_…` | 94b7ae8 | Three problems, not two, since the third mirror gives up its older copy. | Rightly changed: the read must still fail, and again once all are in sync. It was undone with that commit |
| `a_commit_that_fails_at_sync_takes_back_…` | cff3ac9, 93c4e6e, 156cf6b | Rows must be taken back too, in more cases. The old answer is still required behind a statement's `Close`. | Stricter |
| `no_wider_rollback_succeeds_…`, two tests in `endings.rs` | 156cf6b | `57P01` must come before the close, and there are more cases. | Stricter |
| `a_huge_row_reaches_its_client_…` | aa97677 | It counts the allocations of a row's size, and allows none. | As strict |
| `drop_damaged_table`, `mending::prepare`, `grow_with_a_bad_sector` | 3c7bb4a, 7e9e324, 3a4f6b7 | Shared helpers. The old stories keep their rows, victims and pauses. | As strict |
| The simulated disk | 3a4f6b7, 187e2a4 | A read can be slow to fail. That is off unless a test asks, and draws nothing. | As strict |
| `formats.rs`, `leftovers/backups.tar.xz` | 3ca6712, 4776396 and others | The folders of 0.5.0, and five more backups. Unpacked, the older backups are the same byte for byte. | Stricter |

The first cases and their checker are outside the repository. Three of their rules changed:

| Rule | Verdict | Reason, and what restores it |
|-|-|-|
| `long-rollback-to-loses-a-payment`, whose copy counts an escaping `Rollback` as the client being told | As strict | The first took that for a failed set-up. A silent loss still fails. But the pass shows only that: the payment is still not stored, as it is by PostgreSQL. `a_rollback_to_a_savepoint_takes_no_time_…` is expected to fail for that. |
| The checker of histories allows `40P01` beside nested savepoints | The rule was wrong, but the new one is weaker | Those transactions do lock accounts in any order. But any `40P01` of the whole run now passes, in 8 of the full check's 10 histories where it was 2. One of the 8 has no such transactions, and passes since `nest=0` comes first in its mix. The hot rows' history and `convoy.py` still allow none. **Restore:** allow it only while such a transaction is open. |
| It allows `53200` if any node's memory is limited | Weaker | It was changed after one such error, whose cause was not proved. Any statement on any node may now get it. **Restore:** allow it only on a limited node, for a `Parse` past its session's 32nd. |

## From 138b2e4 to 1b157b7

Read, and not run, by a model that wrote none of the changes. The tests in `query_writes.sql` and `endings.rs` only gained cases.

| Test | Commit | What changed | Was the old one wrong? | Verdict |
|-|-|-|-|-|
| `a_seed_gives_the_same_trace_twice_through_crashes` | f80d171 | It tries seeds 1 to 7 until one recovers a node, where seed 1 had to. | Yes: which seed does so changes with the code. | As strict. Seed 1 and each other that is tried must pass and repeat, and one must recover |
| `a_rows_queue_goes_on_after_an_eviction` | f80d171 | The same seed must pass, but no longer with three faults, or within 600 s of real time. The run itself still requires 1,000 commits. | Yes: three faults is a floor for a sweep's average. This seed passed every check, with two. | Weaker: it would pass with no fault at all. **Restore:** try seeds from 6000498 until one has three faults, each through `Sweep`, and require all of them to pass |
| `a_block_that_is_damaged_on_two_mirrors_…` | 1b157b7 | Two problems again, not three, and the third mirror need not be in sync. | Yes: it required the overwrite that lost confirmed rows. | Rightly changed: it is exactly as before 94b7ae8, and the read must still fail |
| `a_lost_block_costs_only_itself_…` | 1b157b7 | It is expected to fail, with the same story, seeds and limit. | No: the wait is a bug, which is open again and is in the README. | Weaker until that is fixed. It stops at the first of its six cases, before any read. The test above still forbids serving the older version, but not after a disk is replaced |
| `the_older_version_is_kept_while_…` | 1b157b7 | Its check moved into a function that a new test shares. | No. | As strict |

The two weaker ones were then mended as asked, which nobody has checked. The first goes on from its seed until one has three faults. The test of a replaced disk that
does pass now also requires that the block is not served.

## From 234857e to 70a81c5

Read by a model that wrote none of these changes. [Another page](attack-on-storage-and-formats.md) judges the tests of storage, backups and the command line.

| Test | What changed | Verdict |
|-|-|-|
| `a_load_that_one_node_serves_does_not_crawl_on_eight` | Eight runs in place of one, after its collapse was fixed. | Stricter. |
| `a_load_of_slow_holders_…` and `nobody_waits_five_seconds_for_such_rows_while_messages_are_slow`, both expected to fail | Eight and four runs, since the first now escapes the bug. | Stricter: a fix must pass all of them. |
| The stories of full cells | They run without lock groups, where a cell can still fill. | Weaker at first, since the default went untested. Four have since gained a counterpart with groups. |
| `any_number_of_sessions_share_an_advisory_lock` | It is no longer expected to fail, and checks an upgrade too. | Stricter. |
| The sessions' harness | A life may end while its catalog opens. | As strict: any other failure still panics. |

## A freeze is awaited

`a_lone_survivor_serves_once_an_operator_evicts_the_rest` failed once: the survivor's health never became 503. The test freezes two of three nodes and then kills them, so that neither can consent to the other's eviction.
But Linux gives a `SIGSTOP` to one thread, and the rest run on until that one has a core. The second node can so consent after all, and the survivor is then half of two members, and rightly serves.

That run's views were not kept, and over 900 plain runs didn't repeat it. With the second node's main thread kept off its core, and 100 ms between the kills, the survivor was the only member in 5 of 10 runs.
With the stop awaited, it was in none of 10. The harnesses now await each stop, and no assertion has changed.

## Two tests that hung on a schedule

Two more tasks in the storage server changed the order of every simulated run, and two tests then failed, neither of which has a block server.

| Test | Commit | What was wrong | Now |
|-|-|-|-|
| `a_folder_that_was_rolled_back_at_a_cold_start_…` | 59c65534 | It dropped its member's connections straight after the admission, though the voucher travels on them. In 2 seeds of 100 it never arrived. | It keeps them, as a node does. 300 seeds pass. |
| `replay_builds_on_the_newest_past_image_…` | 0df0222f | It gave a held write 50 ms to arrive, and the simulated network takes up to 200 ms to retransmit. It failed in 1 seed of 300. | It waits up to 250 ms for the write to be ignored, and makes the same checks. |

## Verdicts on the awaited freeze and the two schedules

Read by a model that wrote none of these changes. It did not repeat their counts.

| Commit | Was the old test wrong? | Is the new one as strict? |
|-|-|-|
| 59c65534 | Yes. It closed the connections that carry the voucher, which no node does, and a mirror without one rightly waits. | Yes. The faults, seeds, limit and required version are the same, and a voucher can only let the rolled-back mirror vote sooner. |
| 0df0222f | Yes. Nothing promises that a held write arrives within 50 ms. | Yes. The write must still arrive and be ignored, and the version is now read a full 50 ms after that. The 250 ms bound the simulated network, not Baton. |
| c89f9696, 8d3f7012 | Yes. They took a signal that was sent for a process that had stopped. | Yes. No assertion or limit changed, and the Rust harness now also fails if the process had ended. |
| b46b44a8 | Yes, in both parts. No promise covers a disk that is lost while a lone root grows, and `--replaces` rightly refuses a server that is gone. | Yes. No check or limit changed, and every disk that can be spared is still harmed. The filter would hide a replacement that fails only because its server was drained meanwhile. |

## The simulator's proxies

The proxy's author made three changes after seeds had failed. They were read against the design's table of [what a client gets](../docs/proxy.md) when its node is lost.
The forms before c367fca0 were never committed, and none of the stricter forms below was run.

| Change | Commit | Verdict | Reason, and what restores it |
|-|-|-|-|
| `Continuity` excuses a reset between one exchange's commits | c367fca0 | Rightly changed, but wider than the promise | The promise allows a reset once a part has committed. The checker allows one in any exchange with a read behind its `COMMIT`, even if nothing committed, or no node was lost. That is the habit of one session in eight, at most. The other checkers still judge its data, and `a_client_is_reset_between_the_commits_of_one_query` has the promised case. **Restore:** record the excused attempt, and require at the end that it committed. |
| `Continuity` excuses `40001` for an ID that the client had seen | c367fca0, fdb18dc1 | The first is right. The second is weaker | Such a client must not run under another ID, so c367fca0 rightly leaves out attempts that have one. But fdb18dc1 goes by the error's words alone, so "its ID was lost with its node" passes for a client that never saw an ID. Its narrower pattern also lets "the statement was lost with its node" pass, which no promise allows. Either could hide a needless `40001`, but no wrong data. `a_request_that_was_lost_runs_again_unseen` still has the plain case. **Restore:** the earlier pattern, and a flag in the session for an ID that was shown and is still unused, since it can pass to the next attempt. Excuse the ID's error only while that is set. |
| A disaster's power cut kills the proxies too | c367fca0 | As strict | The cut is meant to end every request, and its clients are dropped 200 ms later. No assertion changed, and proxies still outlive `crash_everything`. It leaves a gap: no simulated proxy holds a session while the database goes back to an older state. |

2c6dee4f restores the second row in that way, and reads as sound. Its flag stays set until the history records a write of that session, which can be longer than the ID lives. The first row is still open.

## Conditions behind an addition

Once an update that finds no row locked the earlier additions, `an_update_keeps_the_later_conditions_of_two_pipelines_apart` no longer caught its planted bug. Its pipelines now pause before their conditions
and not after them, and neither may get an error. Nobody else has checked this change.

## Checkers that changed for block servers and routines

Read, and not run, by a model that wrote none of these changes.

| File | What changed | Verdict |
|-|-|-|
| `compare/src/migrations.rs`, `sim/tests/workloads.rs` | Helpers moved out, with the same choices and checks. Workloads were added. | As strict |
| `sim/src/checks/rules.rs` (6bfd17a7) | It ignores `life-served` on block servers, and lets a lone copy's version fall between two runs. | As strict for mirrors, and weaker for block servers: it would pass any write of a fenced life there. **Restore:** excuse only a write that had its permit, and only a folder that was rolled back. |
| `regress/excused.txt` | Twelve more statements are excused. | Weaker by those twelve, whose reasons only their author has checked. |

## With reservable columns

| Test | What changed |
|-|-|
| Escrow's exhaustive check | Reservations are gone. It now also judges each refusal, and so counts three kinds of outcome. |
| sessions `a_debit_that_fails_its_condition_waits_for_no_lock` | The update before the debit is now an addition at first, so it counts one. It also checks that the amount is there once. |
| sessions `pipelines_that_add_twice_to_a_row_do_not_deadlock` | Either pipeline may now be the one that succeeds. They overlap, so both orders are right. |
| sessions `give_and_take` | Neither pipeline may get an error. Both now test their conditions before either commits. |
| transactions `additions` | A refusal names its reason. |
| sessions `build_beside_writers` | A mere lock no longer stops a build, so an open update of the indexed column stops it half-way. |
| sessions `a_concurrent_build_makes_no_free_row_look_locked_and_still_holds_up_its_change` | A build now locks only rows that have changed, so the set-up changes them. The assertions are the same. |
| transactions `a_long_history_that_is_cached_is_not_walked_in_one_turn` | A read no longer walks far, so it counts the turns of a lock that traces the row, with the same bound. |
| `protocol.rs`, and `errors.rs` and `code.rs` in `syntax` | They expected `0A000` for `LISTEN`, `NOTIFY`, temporary tables and `CREATEDB`, which now work. Other refused statements took their places, and `code.rs` checks what is parsed. | Meant to be as strict. Only its author has checked. |
| `tests/cli/definitions/questions.sql` | It leaves out the new built-in role `pg_database_owner`, and lists every stored role as before. | Meant to be as strict. Only its author has checked. |
| `tests/compare.sh` | PostgreSQL's `LC_CTYPE` is `C.UTF-8`, as a new Baton database's is. The generators have more types and GIN indexes. | As strict. Only its author has checked it. |
| `syntax/tests/errors.rs`, `sessions/protocol.rs` | Bit strings and GIN are no longer among what must be refused. GiST takes GIN's place. | As strict. Only its author has checked it. |
`test_the_page_passes_off_no_part_as_the_whole_and_forgets_no_node` now supplies a recovery whose parts have been added up, since the node does that. The adding has a test in `system/recoveries.rs`. The browser tests read `/metrics` with the stricter OpenMetrics parser.

## With one line for each lock

| Test | What changed |
|-|-|
| transactions `time_spent_waiting_for_a_table_counts_in_the_queue_for_a_row`, sessions `time_spent_at_the_home_counts_in_the_queue_on_its_own_node` | The older waiter had to come second, behind the head of a gate. It must now come first. |
| transactions `leaders_keep_their_order_at_their_next_row` | The fifth leader had to wait for the gate's head. It must now pass it like the other four. |
| transactions `nobody_waits_five_seconds_for_such_rows_while_messages_are_slow` | It is still expected to fail. Most seeds now pass, so it tries up to 100 in place of 4, and stops at the first that fails. |
| transactions `leaders_that_pass_queues_make_no_deadlock` | It counts the line's mark for a passed waiter, and now on one node too. |
| transactions `the_waiters_that_earlier_releases_stored_hold_no_lock` | The three stored kinds of claim are read as one, and written back as the plainest. |
| sessions `a_load_of_slow_holders_does_not_crawl_on_eight_nodes`, `a_load_whose_waiters_hold_rows_does_not_crawl_on_eight_nodes` | They were expected to fail, and now pass unchanged. |
`syntax/tests/errors.rs` expects `0A000` for `EXPLAIN DECLARE`, since `EXPLAIN EXECUTE` works now.

Rows now [spill](spilling.md), so three tests that expected a refusal changed:

- `sessions/query_limits.rs` expects `53200` of two statements that still can't spill. Its three old ones are in `sessions/spilling.rs`, which checks their answers. Its `LIMIT` keeps 200 MB and not 300, to stay in memory.
- `sessions/portals.rs` expects a `SCROLL` cursor to keep 160 MB, and not `54000`.
- `cli/memory.rs` lets its sort end at the spill limit or in `53200`, and then requires `53200` of an `IN` over the same rows.
| `compare/src/regress/mod.rs` | Temporary tables are no longer turned into ordinary ones. | Stricter. Only its author has checked, and only on `temp`, `async`, `database` and `plancache`. |

## Verdicts on spilling, statistics, new statements and excuses

Read by a model that wrote none of these changes. It did not run the comparison with PostgreSQL's regression tests.

| Test | Is it as strict? |
|-|-|
| `portals.rs`, `query_limits.rs` | Yes, for the new promise. But the three statements that were refused are not in `spilling.rs` as they stood: it has their shapes, on small rows with little memory. |
| `cli/memory.rs` | Nearly. The sort may end in any code of class 53, and not just the two that are meant. The new `IN` requires `53200` as the sort did. |
| `protocol.rs`, `syntax/tests`, `catalogs.rs`, `calls.rs`, the locale in `compare.sh` | Yes. Only refusals of what now works went, and most have another in their place. |
| `inverted.rs` | Stricter. It adds a step, and keeps its seeds and checks. |
| `regress/mod.rs` | Stricter. Both servers get the statement as it is written. |
| Excused: `foreign_key` 2113 to 2118, `copy2` 293, `create_procedure` 87, `subselect` 824, `triggers` 464 and 1271 | Yes. Each needs a routine or a trigger, so none could be compared before, and each fits its heading. |
| Excused: `polymorphism` 566 | It could not be compared before either, but it is a real difference: PostgreSQL inlines the function, and so never computes an argument that overflows. |

## With folding in any order

| Test | What changed | Verdict |
|-|-|-|
| transactions `a_fold_does_not_pass_a_commit_whose_ending_is_late`, `a_fold_stops_at_its_snapshot` | A fold may now pass such a commit, so they have new names, and wait for a fold and not for a round. Each keeps its faults and its balances, and the first checks more. Four planted bugs of the old order went, and four came. | Meant to be as strict. Only its author has checked. |
| `row/addition/tests.rs` | A fold knows a random subset of the commits, and has no snapshot. A pending addition may be older than a version. Every snapshot's sum is checked as before. | The same |
| `locks/tests/exhaustive` | A later reader has a higher ticket, as in the cache. | The same |

## A second opinion on reservable columns, lines and folding

By a model that wrote none of them, from the changes between 6e148534 and 283e4036.

| Tests | Verdict |
|-|-|
| Escrow's exhaustive check, `give_and_take`, `do_nothing_fails_…`, `a_debit_that_fails_…`, the refusals in transactions `additions` | Stricter. |
| `pipelines_that_add_twice_…` | As strict. Exactly one must still succeed, and nothing promises which. |
| The two renamed tests of folds, and `row/addition/tests.rs` | As strict. The dropped assertion stated the old design, and each snapshot's sum is still exact. `a_fold_beside_a_silent_sender_…` has no planted bug now. Six planted bugs went with their code. |
| The orders in `turns.rs` and `errands.rs`, and the two loads that now pass | As strict, or stricter. Each still requires one exact order or the same bound. |
| `nobody_waits_five_seconds_for_such_rows_while_messages_are_slow` | Its seeds changed, but only so that it still shows a known fault. The promise is tried harder. |
| `locks/tests/exhaustive` | As strict. A node has one user at a time there, so two readers that share a peek are left to the simulator. |
| `sim/src/sql/transfers.rs`, which was not listed | As strict for the old workloads. The new orderly one never adds twice to a row, which stepped round [a real fault](bugs/second-additions-wait-for-room.md). That now has its own test. |

## Upgrades and the proxy's gaps

A model that wrote none of these has judged them, except the last two rows' repairs, which are that model's own. Another model has checked the last row, and agrees.

| Test | What changed | Verdict |
|-|-|-|
| `Continuity` | A reset in an exchange with a read behind its `COMMIT` passes only if that attempt has committed. | Stricter, as asked above |
| `what_was_sent_behind_a_lost_begin_does_not_commit_by_itself` | It expects `40001` and an end, in place of a reset. | Stricter |
| `a_member_that_only_the_proxy_cannot_reach_…` | 400 ms in place of 3 s. | Stricter |
| `tests/cli/{upgrade,memory}.rs`, `no_room.rs`, `full_disk.rs` | They wait for the check of rows, which no longer precedes serving. A node must serve within 1 s, where it had 20. | As strict. `sessions/upgrade.rs` covers the time in between. |
| `a_change_of_its_files_or_sighup_reloads_…` | It no longer requires that a new certificate stays unused until SIGHUP. | The promise changed. Slightly weaker: only a line of the log now shows that SIGHUP reloads. |
| `membership/tests/cluster/levels.rs` | A machine plays a release, in place of a field of its config. | As strict |
| The fault `restart_proxy` | Nodes send keepalives once the proxy is back. Without any, a session kept its table lock for good after its proxy's power cut, in one seed of 60. | No check changed, but the model is now kinder than real sockets, which take 15 to 30 s. The README lists that wait. |
| `a_listener_whose_notifications_are_gone_…` | A `CHECKPOINT` comes before the kill, so that the trimming outlasts it. | As strict |
| The proxy's `tell_against` | A planted bug had to fail on any of three seeds, in place of the first. | It was weaker, and is restored. `proxy-errand-receipt-replaced-early` names seed 1, and all others must fail on seed 0. |
| `Continuity`, again | It excuses a reset if the attempt sent more than plain reads, and has neither a known ID nor a row of its own. | It took such a commit for an abort (`reservable`, seed 307). Still stricter than before the first row. |

With [statistics](statistics.md), `sessions/catalogs.rs` analyzes a table, so that `pg_stats` has rows to look up. In `sessions/inverted.rs`, the planted bug about moved rows went unnoticed once the run's schedule had shifted.
Its writers move a row only by chance, so the test now also moves one for certain. Its seeds and checks are the same.

## A root that must be trusted

A reader who wrote none of these has checked the last three. The two stories keep their assertions, and the rules are stricter.

| Test | What changed |
|-|-|
| `blocks_are_not_served_under_three_mirrors_…` | It needed the older root to admit a member. `three_mirrors_that_were_all_rolled_back_serve_nothing` tells the same story, and requires that nobody is admitted. |
| `a_member_of_a_copy_of_the_root_is_not_served` | The copy now needs a block server before it admits the stranger, so there is a second server, which is copied too. The assertions and the planted bug are the same. |
| `a_block_that_storage_still_remembers_…` | Its premise failed once the vacuum was shared: storage's cache of ten blocks no longer had the leaf. It now lets the vacuum end, and has storage read the leaf. The assertions are the same. |
| `sim/src/checks/rules.rs` | Restored as asked. A block server may stage only a write that arrived before its life's fence. A version may fall only in a folder that was rolled back, or on a server that runs on beside the copy that has replaced it. |

The comparison's generator writes no recursive `UNION` of bit strings, which PostgreSQL refuses and Baton answers. It draws the same numbers as before.

`every_planted_bug_is_caught` leaves out the bugs that a test names, and looked for those only under `tests/`. It now sees files of unit tests too. That takes the four bugs of a line's order
from random runs, which missed `line-holds-back-a-holder`. The exhaustive check requires each to fail. Only its author has checked this change.

Three unit tests had never run on the merged code. `no_aggregate_panics` now counts a percentile's rows first, as the executor does. The model of additions calls the one that is being admitted open.
The shortcuts' test expected one above a node's own slips, but the field for that was never set, so none was ever made. The field is gone, and the test requires that there is none. An old snapshot thus reads all the history of a row with slips.
For [the archive](archive.md), and not yet checked by anyone else:

| Test | Change |
| --- | --- |
| `tests/cli/bucket.rs` | The mock ignored a listing's delimiter, and now honours it as S3 does. |
| `sim/src/checks/rules.rs` | Knows the new observation `logs-paused`. |
| `an_object_that_is_missing_…` (new) | Its first form found no object of blocks to damage. It now waits until some block is stored. |
| `the_log_that_a_stalled_archive_holds_…` (new) | Its first form required the hold to last through a stall of 5 s, but it lapsed. It now compares the pauses after that stall, and after one of 2 s in which the hold must last. The bound is the same. |
| `archive-joins-its-base-late` (new) | A store that answers at once hid this planted bug, so it got a story with a slow store. |
`syntax/tests/errors.rs` and `sessions/protocol.rs` expected `0A000` for `ENABLE ROW LEVEL SECURITY`, which now works. They ask the same of `ENABLE ALWAYS RULE`.
`what_is_not_implemented_is_refused_as_such` now tries `PARTITION BY HASH`, since ranges work.

- `compare regress` counts a plan that a function returns as a plan, and `excused.txt` has lost the entries that no longer differ and gained 59. Each is an error on both servers, a tie, a catalog's number, a stated difference or a mistake that only PostgreSQL refuses ([the attack](attack-on-partitions-and-policies.md)).
- `a_concurrent_detach_holds_nobody_up_and_can_be_finished_later` expected two pending detaches at once, and no check afterwards. PostgreSQL does otherwise on both, and now so do Baton and the test.

## From 234857e to 96530c5c: all that had no second reader

By a model that wrote none of them. It read the lines that tests, the simulator and CI have lost since 0.6.0, and each commit that changed an assertion or a seed of a test that is newer than that.
`tests/audit` is unchanged, `.ci/run` only gained 60 seeds, and all 138 planted bugs of 0.6.0 remain.

| Weaker | What it let pass | Restored |
|-|-|-|
| `marks::unclaimed_bugs` | A bug's name in shipped code would have excused it from random runs, if that file also had a unit test. None did. | Only the text from a file's first test on counts. |
| The model of additions (3456fd5c) | Any unknown transaction counted as open, where it used to fail the test. | Only the one that is being admitted does. |
| Escrow's exhaustive check (fa977248) | Its floor fell from 100,000 cases of each kind to 20,000, which was not listed. Without reservations it admits only 88,894, so the old floor can't hold. | It requires the exact count of each kind. |
| `cli/memory.rs` | Any code of class 53 | `53400` or `53200` |

| Other change | Verdict |
|-|-|
| The four bugs of a line's order leave the random runs | As strict. They are the only bugs that moved, and the exhaustive check requires the exact error of each, where a random run took any violation. No run of a whole cluster is known to notice them. |
| The other planted bugs | No bug of 0.6.0 has left the random runs. A name in a test still counts as a claim, and nothing but review shows that the test switches it on. |
| `no_aggregate_panics` (3456fd5c) | As strict. The executor too drops a percentile's NULLs and counts the rest. Ran: as a plain aggregate or over a window it is refused, so neither form reaches the assertion. |
| The shortcuts' test (3456fd5c) | As strict about answers, since no shortcut may pass a slip. It gave up a claim of speed that the code never met, and the internals now state that cost. |
| `query_limits.rs` | As strict for the new promise. Ran on a node: the old `LIMIT 300`, the sort and the window give the right rows. The CTE's join with itself was stopped after three minutes, since it reads 700 MB for each of 700 rows. |
| `an_update_keeps_the_later_conditions_…` | As strict. It must catch its planted bug, and allows no error. |
| `build_beside_writers`, `a_long_history_that_is_cached_…`, `leaves_while_waiting` | As strict. Each needed another way to reach its premise, and keeps its bound. |
| `concurrent_ddl.rs`, `questions.sql`, `isolation.rs` | As strict. They leave out only kinds of constraint, a role and a field that are new. |
| `shown_definitions.rs`, `stored_queries.rs`, `a_recheck_without_policies_is_noticed`, and refusals of what now works | Rightly changed. Each still requires one exact answer. |
| `reads_share_a_snapshot_until_the_body_waits`, and the tests of posted key-share locks | They went with their mechanisms. |
| `many_loading_nodes_leave_storage_…` | It has more nodes so that it keeps showing its known fault, and the same limit. |
| The archive's tests, the bucket's mock, `logs-paused`, the simulator's copies | As strict. The stalled archive is tried at both lengths, with the same bound. |
| The twelve new lines of `excused.txt` | Each was read in PostgreSQL's source, fits its heading, and could not run before. Only `polymorphism` 566 is an answer that PostgreSQL gives and Baton doesn't, which the internals state. |

`a_crowd_that_fills_a_cell_can_add_to_it_again_after_a_savepoint` is no longer expected to fail, and also checks the sum. `it_keeps_its_place_at_the_home_while_the_queue_moves` has 20 holders in place of four, so that it outlasts the old limit of 10 s.
In `crowds.rs`, a survey may now name the session's own node, which its tests read as staying.
The story `upgrades.rs` now has two proxies, and replaces them too. A payment is sent again only if its own proxy was told to stop. Its whole wait must stay under 500 ms, and the ledger must have no more rows than were acknowledged.
`an_errand_that_could_not_be_kept_gets_its_reply` lost its `should_panic`. The helper of `sessions/upgrade.rs` expects two listed tables where a test makes two.

`stories::block_servers::a_slice_without_a_majority_is_refused_and_the_others_serve` expected a refusal from a slice with one server of three, which now answers rightly while it is complete. The story restarts that server's zone too, which ends that, and requires all that it did.
`slices::storms` and `Stage::assert_reads` also check reads that ask one server.
`the_log_that_a_stalled_archive_holds_…` requires the hold to last through its shorter stall, but a seed's load came to write more than the hold's limit in that time. That case now has twice the limit. Its stall, seeds and bound are the same.

## From 96530c5c to bf031dfe

Read, and not run, by the same reader, which leaves out its own changes. No planted bug went, and none left the random runs. It did not read the changes to `tests/levels.rs` or to the unit tests of `crowds.rs`.

| Change | Verdict |
|-|-|
| `a_slice_without_a_majority_is_refused_…` | Rightly changed, since a complete server may now answer alone. Its limits are the same, but its fault is not: the story in which the last server keeps running is no longer told there. |
| The story `upgrades.rs` | Stricter. A retry is allowed only after the payer's own proxy has stopped, within the same 500 ms, and the ledger is counted. |
| `slices/storms.rs` | It checks a new kind of read, on a third of its turns, so the same seeds make fewer writes. No check is looser. |
| The transactions' harness sets `ring_blocks` to no limit, which was not listed | As strict as before, but its usual stories never reach the new annex. |
| Two expected failures that must now pass, 20 holders in place of four, `compare code` with notifications | Stricter |
| `sessions/upgrade.rs`, `PARTITION BY HASH`, the simulator's set-up for partitions | As strict |
| `compare regress` | Slightly weaker. Any two successful answers of a function that shows a plan now agree, and one statement that ends its own session may lose its connection. |
| `excused.txt`, which gained 60 and lost 48 | Of the 54 whose two answers were read, none is a wrong row. `database` 4 and 13 are a real difference: `RESET TABLESPACE` gets `42704`. So is `privileges` 1108, where `REINDEX` fails on an invalid index that PostgreSQL never made. |
| The final audit's checker: a backup need not be a prefix of the order of notifications | The checker was wrong. A restore must still match one moment, as a power loss would leave it. |
| The same: a proxied session may end after `ROLLBACK TO` gets `40001` | Rightly changed, by a rule of 0.6.0. But as read, it did not require a fault at that time. |
| The same: `57P01` is no answer to a look-up | The checker was wrong. |

`storage/src/server/logs/retention.rs` was read for the loss of a log. None was found: recovery's logs are kept as before, and a backup that lacks one fails.
Its scan lacked the rule for stale pieces after an epoch, which a65f239d added, with no test that shows the fault. One of 30 seeds of its test [never ends](bugs/backlog-story-stalls.md).

## Since release 0.7.0

A model that had not written the change read each of these.

| Test | What changed | Verdict | Reason |
|-|-|-|-|
| Story `holds::a_hot_row_is_held_only_...` | Its bounds go from 0.9 and 2.9 round trips to 3.5 and 4.5. | Looser, by need | They measured the shortcut that broke guarantee 3. The pipeline's 0.9 stays. |
| `short_holds::a_block_whose_tags_have_missed_a_commit_cannot_end` | `stale_replies::no_tag_misses_a_commit_from_before_its_statement` replaces it. | Rightly changed | It required the stale tags. |
| `short_holds::without_storage_...`, `holds::no_write_is_answered_...` | No tag is allowed. The planted `rule-17-count-of-zero-is-bare` is gone. | Stricter | A bare tag now waits too. |
| `short_holds::a_rollback_that_waits_...`, `hot_rows::the_leader_of_a_queue_fetches_...` | A stuck commit makes the wait, and the reply's tick is not timed. | As strict | The same faults fail them. |
| The simulator's `Continuity` | It excuses the `40001` of a request that the proxy has given up after three deaths. | Was weaker, and is tightened | The reader found that earlier deaths counted, and added a planted bug for that. A third reader found that this only adds a condition. |
| The comparison's races | After an error, the session on PostgreSQL gets an empty query before waits are looked for. | The checker was wrong, and is as strict | PostgreSQL sends an error before it releases the locks, so on a busy machine it seemed to keep them. Nothing changes on Baton's side. |
| The simulator's `roll_back_mirror` | A drained block server may refuse its older folder, which is then emptied. | As strict | A wrong refusal of a listed server still fails the run. |
| Escrow's exhaustive check | The counts of verdicts rise. | As strict | Escrow admits more, and the oracle is unchanged. |
| `databases::roles_are_shared_...`, `own_changes::two_transactions_cannot_pass_...` | They use built-in settings. | As strict | A custom default now takes a superuser. |
| pgwire's flood with no echo | 18 MiB, where it sent 6. | As strict | An honest proxy may repeat 8 MiB. |
| `standing::a_lost_block_...`, `belongings::temporary_tables_...` | `ROLLBACK TO` succeeds, and the client vanishes within a statement. | As strict | The `COMMIT` still gets `40001`, and another test has the idle client. |
| `tests/levels` | Fields that serde skips don't count. Some encoders are recorded anew. | As strict | Their bytes are the same. |
| The simulator's pace | Each wait after healing is bounded in all unstarved runs. Those that thrash, or have triggers on the slowest links, get 120 s for their commits. | Stricter in the first, and looser by need in the second | The reader found that those runs had no pace left, and gave them this one. |
| The simulator's `read_bytes` | Runs with logs of 1 MiB read 64 KiB at a time. | Rightly changed | Slices stay under test, and two thirds of the seeds keep 1 KiB. |
| `backlogs::a_backlog_outlasts_...` | It watches the longest journal. | As strict, and its last check stricter | A mirror need not have the hold. |
| `the_log_that_a_stalled_archive_holds_...` | It runs the old limit too, and no hold may lapse before its journal passes the limit. | Stricter than in 0.7.0, and weaker than at first | [The gap](bugs/hold-counts-padding.md) was closed later, as below. |
| `frames::each_read_of_a_volatile_body_...` | A round is repeated if both reads come after the commit. | As strict | A stale read fails at once. |
| `hot_rows::the_leader_of_a_queue_fetches_...` | It compares the best of three on each side. | Acceptable | It would miss a fault that shows in only some rounds. |
| `faults::a_bystander_commits_at_once...`, `seals::random_writes_among_loads...` | One follows the random first ID, and the other has scattered loads too. | As strict | Their assertions are the same. |
| Three of cli `leftovers`, `upgrade::an_index_on_code_that_has_changed...` | They require the right generated value or `55000`, where they required the stale one. | As strict | A referenced key is still mended only by its owner. |
| `writers::a_copy_of_the_folder_...`, `unseen_original` | A whole copy of a stopped server is refused. | Stricter, and as strict | The planted bug is still caught. |
| `query_rescans.sql`, `plans::an_equality_without_an_index_is_hashed` | Answers replace `0A000`, and a twin keeps the old plan. | Stricter, and as strict | PostgreSQL gives those answers. |
| The case `unused-id-passes-on` | Its copy retries the write after `40001`. | The case was wrong | To pass it, a client that keeps its ID would have to read `aborted` for a stored write. |
| The page's percentiles | They follow the new estimate. | As strict | The reader computed them too. |
| `no_room::generated_values_are_computed_anew_...`, `rolls::generated_keys_and_checks_...` | They look at stored values through `baton check`, and a routine's values are kept. | Stricter, and as strict | The second required a wrong overwrite. |
| `rolls::floats_come_from_the_c_library_...` | Three functions have a tolerance. | Was weaker, and is tightened | Two probes no longer told the libraries apart. They now use `exp(556)`, as the reader proposed. |
| `tests/levels/by-hand.txt` | More encoders are recorded anew. | As strict | Their bytes are the same, and 0.7.0 never meets the new ones. |
| `migrations::a_chain_of_dependents_...`, and former expected failures in `long_lists`, `huge_rows`, `long_logs`, `metering` and `open_differences` | They require the right result. | Stricter | Their inputs are the same. |
| Two of `test_budgets.py` | Wide temporary tables had become expected failures, with no second reader. They are plain tests again. | Was weaker, and is tightened | The reader gave one its bystander back. |
| `errands_after_waits`, `frames_in_errands`, proxied `forms` | `set_config` or `baton_node_id()` hands a transaction back, since `pg_backend_pid()` no longer does. One race ends with more credits. | Looser, by need | A handed-back run may get `40001`, but only if its key was refilled and nothing was paid. |
| `partitions` | A parent takes a `NOT VALID` check. | Rightly changed | It is now supported. |
| `faults::a_bystander_commits_at_once_...` | It freezes each other node in turn, and not both. | As strict | It required a minority to commit. |
| The simulator's `Fencing` and `grow` | A minority gets 0 s, where it got 3 s. A new mirror may move. | Stricter | The move had been taken out to avoid a fault. |
| `the_log_that_a_stalled_archive_holds_...`, `backlogs::two_laggards` | The first has its first limit again, with no lapse. The second counts log, and not journal. | As strict | The planted bug is still caught. |
| `stalls::a_stalled_backup_is_given_up_...` | Its limit is 4 MiB. | Was weaker, and is tightened | The reader cut the journal's bound from 48 to 12 MiB. |
| cli `rolling` | Its payers use the blocking driver again. | Stricter | That driver drops unread replies. |
| The proxied stories' watchdog | 900 virtual seconds, where it had 600. | As strict | It only catches stuck stories. |
| Two of `interruptions` | A clean-up now succeeds, where it timed out. | Was weaker, and is tightened | The reader restored `DEALLOCATE ALL`. |
| `ids::a_restore_clears_any_number_of_overrides` | A story in `disasters` replaces it. | As strict on the answer | It no longer shows that a life's number can be used again. |
| Proxied `forms`, again | A tail that was run again may get `40001` too, if its key was refilled, the wait lay between two updates, and nothing was paid. | Looser, by need | PostgreSQL answers `UPDATE 0`. It is a known issue, in place of a wrong answer. |
| `overload::nor_does_it_among_pipelines_...` | It failed, and is now [an expected failure](bugs/convoy-outlasts-its-hold.md). | Acceptable as the mark of an open bug | Its limit, workload and first seed stay. It would miss a change that made every seed fail. |

## Older fixes and checks that got their tests

A model that had not written them read each test and accepted it, unless the last column says otherwise. "Planted" means that the suite itself requires the test to fail with the old behaviour.

| Fix or check | The test that now stands | Seen to fail | Remark |
|-|-|-|-|
| A merge read a freed block | tree `a_merge_that_looks_ahead_passes_over_freed_blocks` | Planted |  |
| A stale piece of a backlog | storage `a_stale_piece_of_a_log_does_not_end_a_backlog` | Planted | Its journal is made up by the test. |
| A killed `baton check` | `mending::a_check_whose_command_has_ended_...` | Planted |  |
| A repeated post | `additions::nor_is_it_called_refused_when_the_next_holder_...` | Planted |  |
| A doubling buffer | `a_doubling_buffer_leaves_no_holes_on_a_node_of_4_gib` | Yes | That the holes caused the abort is still inferred. |
| A deep window of writes | `a_small_node_can_use_all_of_its_budgets_at_once`, unchanged | No | It passed 28 runs under load, at up to 190 of 200 MiB. No second reader. |
| `SKIP LOCKED` | `skipping::a_writer_that_was_open_at_the_survey_...` | Planted |  |
| An ended lock group | `lock_groups::nor_is_one_that_ends_in_the_midst_of_a_visit` | Planted |  |
| An untrimmed log | `long_logs::a_pressing_log_is_trimmed_...` | Planted | The sweeps' shared limit has no test. |
| Six older fixes | `latest::a_big_value_that_is_freed_...`, `latest::a_scan_gets_past_a_leaf_...`, `row_locks::such_a_question_about_an_id_...`, `damage::a_replay_from_a_past_image_...`, `upgrade::a_stored_name_with_a_schema_...`, `long_logs::a_log_of_many_times_its_memory_...` | The first four, planted | The last had lost a lower bound, which is back as the reader proposed. |
| Plans in `compare regress` | Both servers must show a plan in the same columns, and the queries of `check_estimated_rows` are compared. | Yes | Sixteen excuses went, and one came. Rows of nulls from `explain_*` still agree. |
| A kind `restart_proxy` | Keepalives come after 30 s. `disasters::a_proxy_that_outlives_a_return_...` | The first found [a bug](bugs/reset-watch-hides-a-dead-proxy.md). | The story takes any error. |
| `Continuity`'s excuse | It is gone. `a_reset_is_excused_only_behind_a_commit` | On made-up histories | The new rule in `losses::forgive` is sound, and has no test. |
| A slice's last server, and the annex | `block_servers::a_slice_whose_last_server_keeps_running_...`, `near_and_far` | No | The story allows 9 s in all, where one deadline of 4.5 s would be as strict as its twin. |
| Bugs that nothing planted | Four stories in `lines.rs`, the workload `archived`, `row_security::no_kind_of_write_...`, `shares::a_backup_that_lacks_...` | Planted | Random runs still don't look for a line's order. |
| Two loose rules of an outside checker | `deadlocks::a_deadlock_beside_nested_savepoints_...`, `payments_and_a_sessions_first_32_statements_need_no_room` | No | That checker is lost. |

## Changed just before 0.8.0

- `every_form_of_a_waiting_payment_ends_the_same` leaves [one difference](bugs/pipeline-passes-a-row-that-left-its-partition.md) to an expected failure. A second reader found that exception too wide, so it now names the exact counts and rows. In 0.9.0 the bug is fixed and the exception is gone: the test is the one from before it, with one more race at the end of each seed.
- `a_certified_notification_is_kept_for_as_long_as_those_before_it` lost its planted bug, whose code is gone. That reader found it as strict, but nothing now shows that it can fail.
- The expected failure for a view's guarded column has another query, since its first one was fixed. It had no second reader.
- The simulator gave the filling of the disks 30 s in all. Seed 10 of `lodgers`, with a log of 4 KiB, failed because its 1,386 inserts took 30.02 s. Each insert now has 5 s, and 10,000 must fill the disks. That is stricter about a stall, and looser about the total time.

## Changed with the work on receipts

A second reader's verdicts are [below](#verdicts-on-the-changes-since-080).

- `seals::the_end_of_a_table_is_reached_although_a_load_keeps_moving_it` missed its planted bug once a new task had redrawn its seed. Without the stop, a descent still catches up whenever the load pauses: in eight seeds it took 0.4 to 2.3 s, against 0.2 s with it, and the limit is 1 s. It now reads the end four times under the same limit, with the insert behind the last, and also requires that one of those stopped the load. A single read is through before any stop in about one seed of ten.
- `mending::lost_receipts_are_given_up_...` and the stories of `erasing.rs` search blocks for a reply's text, so they now plant `receipt-in-the-clear`. Their checks are the same.
- `system_area::each_proxied_commit_counts_once_while_the_receipts_move` had been given 40 seeds in place of 3 to catch its planted bug, with no record here. The bug needs the root to move between one commit's look-up of its tree and its write. All of that story's commits queue for one row, so at most one is at that point, and whether one is when the root moves is each seed's luck. Any change to the polls redrew it. The story keeps its four sound runs. `a_commit_that_the_move_of_its_receipts_overtakes_succeeds` holds a commit at just that point, and each of its three seeds must catch the bug.

## Changed with the cluster's time

Their limits and seeds are as before.

- `a_full_disk_keeps_the_hold_of_a_follower_that_keeps_up` now reserves its 120 blocks before the disk fills, as a tree would. Its writer went on to blocks that could never be stored, so the log could not be trimmed, and the run hung. Two of eight further seeds hung in the same way before the change, and all of sixteen pass now.
- `a_reset_connection_is_no_death_even_if_its_node_dies_later` cuts the link once the proxy has seen the reset, and not a millisecond after it. One seed's cut swallowed the reset, so the node really did die under the request.

## Changed for 0.9.0's level

Release 0.9 can't run beside level 1, so no node takes floats from the C library any more.

- `rolls::floats_come_from_the_c_library_amid_a_roll_and_from_the_program_after_it` lost its first half, and is now `floats_that_the_c_library_stored_are_computed_anew`.
- `raised_level::a_migration_that_is_open_meanwhile_leaves_nothing_unchecked` expected `40001`, since the migration had computed old floats. It now commits, and the check must still find nothing.
- `raised_level::a_float_key_is_not_taken_twice_before_its_check` stores its old rows after the new node has started, which would otherwise find them and close the index. Its assertions are the same.
- The other tests in those files roll from level 2 to 3, or from 1 to 2 if their subject is release 0.7. The stories in `system_area.rs` that begin at level 1 run as release 0.8.

## The two that were loosened just before 0.8.0

**The older folder's story** has its limit of 10 s again, with the same seeds and steps, and its body is now a function that a second test shares. The limit had exposed [a second bug](bugs/old-sessions-wait-for-another-database.md), which is fixed.

**The filling of the disks** has its 30 s in all again, and keeps the 5 s for each insert. It differs from its first form in one way.

With the first form back, seed 10 of `lodgers` passed, since its luck had moved, but seed 20 failed, alone among seeds 0 to 23. Its trace shows one refused reservation, 0.6 s into the filling. Storage then deleted its journal's spare segments, as it should, and granted that request and every later one. The inserts went on at a steady 48 ms each, and the database had grown by 2 MiB when the time ran out. A segment has 4 MiB. Seed 10 was not traced at the release, but its 1,386 inserts would fill about one segment at that growth for each.

So the test was wrong: it took the disk for full, and timed how fast one client can use up the room that storage had rightly freed. Now, when a server's journal has lost a file, the test takes that room away again before its next insert. Runs in which no journal shrinks are as they first were. The others no longer fill the freed room by inserts.

## Verdicts on the changes since 0.8.0

By a second reader (a model) that wrote none of them. It read the lines that tests, the simulator and CI lost from efba5669 to 8a1ae0bd.
It ran none of these tests, so the timings and traces above are their authors' word.

| Not as strict | What it lets pass | What would restore it |
|-|-|-|
| `raised_level::no_copy_of_a_template_escapes_the_checks` | The template's row is stored through the new node. That used to give the C library's `exp(556)`, and now gives the right value at once. So the last assertion holds even if the template's rows are never computed anew. The refusal with `55006` is still tested. | Store the row through the old node. That is done. |
| `raised_level::no_plan_keeps_a_float_of_the_c_library` | Its plan is made on the new node, which no longer has such a float to keep. It would pass if no plan were ever dropped. | Nothing, since its subject is gone. It has been removed. |

The text of both is unchanged but for the roll that they begin. It was the program's change that emptied them.

| Test | Was the old one wrong? | Is the new one as strict? |
|-|-|-|
| `seals::the_end_of_a_table_is_reached_...` | Yes. One read could be in time by luck, with no stop. | Yes. Four reads have the old limit, and the last shares it with the insert. But the planted bug skips the very mark that is now required, so catching it no longer shows that the limit can fail. |
| `mending::lost_receipts_...`, `erasing.rs` | Yes, once replies were encrypted: one could not find its block, and the others would have passed whatever was kept. | Yes. The plant only leaves out the encryption. So these no longer lose or erase a reply as it is really stored. |
| `system_area::each_proxied_commit_counts_once_...` | Yes. Its catch was luck, and 40 seeds had hidden that. | Stricter. The sound runs are the same, and the new story must catch the bug in every seed, by the same words. It scripts only a long reply. |
| `a_full_disk_keeps_the_hold_of_a_follower_that_keeps_up` | Yes. It wrote blocks that it had not reserved, which no tree does. | Yes. It must still meet a full disk over ten times, and catch its planted bug. |
| `a_reset_connection_is_no_death_...` | Yes. A reset that is swallowed is not its subject. | Yes. The cut still comes within a millisecond of the proxy's seeing the reset, and the replies must be the same. |
| `rolls::floats_that_the_c_library_stored_are_computed_anew` | Its first half tested what is gone. | Yes, for the rest. The old node still stores the rows. |
| `raised_level::a_migration_that_is_open_meanwhile_...` | It expected a refusal that has no cause any more. | Yes. The migration must now commit, and the check judges that very commit. Its fourth case only showed that the refusal was narrow. |
| `raised_level::a_float_key_is_not_taken_twice_...` | Its set-up no longer reached the race. | Yes. The rows still come from the old node. |
| The other rolls, `levels.rs`, and the stories that begin at level 1 | No, but a level was added. | Yes, with the same assertions. Those from level 1 run this program as if it were 0.8. |
| The older folder's story | The loosened one was. | Yes. Its limit, seeds and steps are those of 506988c6. |
| The filling of the disks | Yes, if the trace is right: the disk was not full. | Yes. It has both limits, and taking room away only makes the fault harsher. Those runs need fewer inserts, and no longer show that a spare segment's room can be used up. |
| `times.rs`, in dc5c4d76 | Yes. It compared `now()` with the time of the reply, though that is the statement's start. | Yes, about the clock. It may be 1 ms ahead of the reply, where it had 2. It may be 1 ms behind the request, which allows more than before only if the round trip exceeds 1 ms. The chance limit of 2 ms on that trip is gone. |
| `errands::a_long_wait_ends_on_its_own_node`, `a_crowd_stays_at_the_home_...` | Yes, now that a wait at the home shows in `pg_stat_activity` too. They could no longer tell where a session waits. | Yes. They count the waits on the sender's node, with the same times and numbers. |
| `standing::sessions_that_always_hold_an_id_move_...` | Yes, now that a process ID doesn't tell the node. | Yes. It still wants exactly two on node 3. |
| `every_form_of_a_waiting_payment_ends_the_same` | It had an exception. | Stricter. The exception is gone, and each seed has that race. |
| `archive::damage` | It excused the loss of the last record. | Stricter. |
| `test_payments_move_in_through_faults` | It left to chance how far the copy had got. | Yes. The kill is scripted, and the later faults and checks are the same. |
| The marks of open bugs, and `tests/cases/run.py` | A case could pass or fail, and pytest let a fixed bug pass. | Stricter. The Rust tests must fail with the same words. A case gets three tries to show its bug, and must show it. |

The case `rolls/unique-index-amid-a-roll` is rightly gone, since no roll from 0.7.0 can begin. CI never ran it. Its successor, `revised_keys.rs`, only simulates the earlier release.

## Changed when 0.9.0's first fixes met

- `a_key_sharer_that_finds_a_newer_row_sees_its_pending_additions` missed its planted bug. Its one fetch raced the folding of the addition that had just committed, and had won only by its seed's luck. It now runs that race 24 times, from both nodes, and checks each answer.
- One seed of `every_form_of_a_waiting_payment_ends_the_same` never ran a tail again, which the test requires of each. Every answer agreed. The race that was meant to cause that deletes the awaited row, and nothing runs again after losing its row now. Each seed gains a last race whose row stays. The seeds are the same, and run side by side.
- `nor_does_it_among_pipelines_that_lock_their_rows` runs its 30 seeds ten at a time.
- The comparison with PostgreSQL 15 no longer puts `\.` into CSV, where [Baton follows 18](bugs/end-marker-cuts-a-csv-load.md). The probe of stored code passes over `plpgsql_call_handler`, which `pg_proc` now lists.

A second reader, a model, found these as strict by reading, except that only fixed cases now try CSV's end marker. The convoy's test then [lost its mark](bugs/convoy-outlasts-its-hold.md), so all its seeds must pass.

## Changed when query strings began to travel

- `a_time_that_only_a_dead_node_and_its_client_have_seen_is_passed` missed its planted bug on its first seed, and caught it on the next eleven. Any chance message of the node passes the time on. The story now holds its links to the other nodes, and that to storage from the statement's own tick on.
- The load of `a_row_that_was_posted_to_a_newly_attached_table_is_not_hidden_from_its_writer` was forwarded, and so posted nothing. It now sends its `COMMIT` apart. The checks are the same.

## Changed with gathering and the fixes after it

- `a_server_that_missed_a_wanted_rollback_only_exits` required the root to go on after a snapshot from amid a run, [which can hide an accident](bugs/forgotten-block-server-condemns-the-root.md). Its six cases now restart the root first, and a new test requires a lone root to stop in the old ones.
- `no_process_shows_a_secret_that_it_was_given` failed once because its second benchmark had exited, probably at the tables that the first had left half loaded. It now loads them first.
- The proxied tests of errands spread their sessions, since gathered ones send none.
- The test of a damaged copy tries all six orders of the servers.

A second reader, a model, found these and the two above as strict by reading, but for the first. That one no longer tries a snapshot from amid a run on three mirrors.

## Changed when the feed, the door and the rights met

- `the_cluster_keeps_its_promises_while_sessions_gather_and_leave_a_slow_node` requires that some seed takes weight from a slow node, and none of its ten did. It runs those and twenty more. Forty seeds did so 61 times.
- `outlines_change_no_answer` passes over six new views of statistics, which list no table.
- `nor_does_it_among_pipelines_that_lock_their_rows` [is expected to fail again](bugs/convoy-outlasts-its-hold.md), as in 0.8.0.
- `a_cold_start_takes_no_time_back_that_only_a_reader_has_seen` lists the sessions once beforehand, since the first listing commits.
- `the_leader_of_a_queue_fetches` runs with leaves fetched one by one, since all writes now fetch side by side.
- `frames_in_errands` expects three raised errands in place of two, since a new text travels at once. `errands_after_waits` has its errand handed back by a session's `set_config`, since a local one now travels.

A second reader, a model, found three of these looser. The convoy's test stopped at its first expected failure, so it now checks the books and the lower limit on all 30 seeds first. The other two stay so: the slow node's mark needs one seed in 30, and a story should force it; and the leader's test no longer times the shipped configuration.

## Restored for 0.9.0

| Test | Now |
|-|-|
| `mending::lose_a_receipt` | It loses an encrypted receipt again, which it finds by the cipher's mark. |
| The comparison's random CSV | It has `\.` in quoted fields, as an unquoted field and as the last line. Only the bare line amid the rows, where PostgreSQL 15 and 18 differ, is left to fixed cases. |
| The placement sweep | Its first ten seeds must try a host again. In `stories/placement.rs`, every seed must take weight and all readers from a slow node, under all the checkers. That story has seven nodes, since on three the sessions gathered on the slow node in one seed, and stayed. |
| `the_leader_of_a_queue_fetches_...` | The shipped configuration must also take under half the time of fetches in turn, with a queue behind it and without. |
| `a_server_that_missed_a_wanted_rollback_only_exits` | It has the snapshot from amid a run on three mirrors again. The lone root's test gained the cold start. |

`a_routines_role_gives_way_to_the_sessions_in_an_errand` now calls its routine once beforehand, since [a first use of a custom setting](bugs/guest-resets-to-the-present-value.md) stays with the session. Its checks are the same. `a_number_that_runs_into_a_slash_is_refused` lost its mark, and must pass.

Since [guests take no advisory locks](bugs/second-run-meets-its-own-lock.md), `unforwarded.rs` requires that they stay, where two of its tests required that they travel. The planted `errand-commits-for-a-dead-origin` now also skips the abort of such an errand, which would otherwise hide it.

`mending::lose_a_receipt` took the first block with a reply in it. After a change to the stamps and the tree, that was a receipt of the first life, whose own IDs are rightly called aborted without it. It now takes one of the second life, as it meant to. Its checks are the same. This is by the change's author.

`nor_does_it_among_pipelines_that_lock_their_rows` has lost its mark, since [the convoy is fixed](bugs/convoy-outlasts-its-hold.md).

## The disk that never filled

`--workload archived --full-disks` was once stuck filling the disks, and seed 26 did so again at 72babbe9, alone among 60. The ballast also keeps the room that the staging file will grow into, and is resized only by a reservation. That run had made none for long, so its first on the full disk rightly cut the ballast by 5.5 MiB. The inserts then went on at 75 ms each, and had used 2.3 MiB when the time ran out.

So the disk was not full, as with [the spare segments](#the-two-that-were-loosened-just-before-080). The test now takes that room away too, whenever the journal, the ballast and the staging file together shrink by more than one piece of the ballast. Its limits and seeds are the same. This has had no second reader.

## With trunks

`Stage::lose_replies` held every byte from a node to its proxy, so that a request ran and its reply was lost. On [a trunk](trunks.md), a request of over 32 KiB arrives only as credit comes back, so three tests' requests never ran, and rightly got `40001` or a second run. For long requests it now lets credit through, and holds a trunk from its first frame of anything else. A second reader found an earlier version looser, since that went by the size of writes. This one has had no second reader.

The test of spare connections now runs at the level before, where they still serve. `gathering.rs` requires the successor's trunks where it required its spares. The test of the proxy's files requires room for 18,000 sessions of one file, where it required 9,000 of two.

## A look-up beside a frozen node

`a_look_up_waits_for_a_frozen_node_to_be_fenced` required `57P01` of a commit that lost, since only that code had occurred. Once the cheaper path had changed the timing, one round gave `40001`. There the node woke, read the waiting `baton_outcome` question, aborted the transaction as it must, and refused the commit before it had learnt of its eviction. Guarantee 7 allows both codes, so the test was wrong. It now accepts `40001` only in a run in which a question is shown to have aborted a running transaction, and otherwise still requires `57P01`. Its seeds, its timing and its check of the outcome are unchanged. Its second reader found that no round had to get `57P01` any more, so one now must. The mark is not tied to this transaction's ID.

`laggards::they_master_nothing_and_run_nothing_until_they_have_recovered` is new, and failed on one of its three seeds after later commits. Its limit on each seed's time became [an expected failure](bugs/spared-node-still-slows-the-others.md) of its own, and the passing test held only the median seed to that limit.

## Two cut-overs with `--accept-schema`

When the outline of a schema grew, the tests of swapped tables and of swapped labels began to pass `--accept-schema`. A second reader found them looser: neither showed any more that a plain `--finish` refuses, or that it compares the rows, and the second no longer ended with one. Each now requires the refusal for the schema, and then makes the same change on the target and requires a plain `--finish` to name the rows, in the earlier words. Both end with a plain `--finish`. *Ran.*

## Slots in doubt

A slot now [waits for the operator](bugs/consumer-keeps-a-lost-commit.md) after two mirrors have gone on without the third. Both earlier stories of that now resume their slots, and then require the same rows and the same loss. The simulator's consumers used to fail the run at any `55000`. They now resume a slot that is in doubt, once for each skip of lives, and fail at any other.

## What 0.8.0 did not refuse

`after_a_cold_start_a_place_is_kept_for_a_moment_and_then_has_only_one_taker` required `53300` of a log-in and `55006` of a drop right after a cold start. [Both now wait](bugs/limits-forget-an-absent-session.md), so two tests replace it. They require those errors if the session comes back within the wait, and success and the session's end if it doesn't.

`a_column_that_is_never_filled_cannot_be_named` tries the same five forms on other columns, since those that it named [are null again](bugs/catalogs-say-what-is-not-so.md).

A second reader found both as strict as before: a place or a database still has exactly one taker, and each form is still refused. *Read.*

## A second reading of six changes

The reader was a model that had written none of them.

| Test | Verdict | Now |
| --- | --- | --- |
| `outcomes::a_look_up_waits_for_a_frozen_node_to_be_fenced` (4a481ad8) | As strict, since 767b88de has required a round with `57P01`. The mark needs no ID: each round is a run of its own, with one open transaction and one question. | Unchanged. |
| The policy's `a_full_node_keeps_the_load...` (04ba2d0e) | Looser. The wait of 10 s is the policy's rule for a load of over two nodes, but any earlier time passed too, and no test had a full node win within 300 ms and keep its load. | It must gather at exactly 10.1 s. A new test has a load of 1.9 nodes gather within 300 ms. That verdict is tried again after 15 s, by design, where the old one stood for 30. |
| The planted `errand-commits-for-a-dead-origin` (f1fdfe33) | Looser. With two defences in place, the story no longer failed if the check before the commit was lost. | It must also pass with only the other defence switched off. |
| The placement sweep (0600827d, c2c0d8b0) | Looser. The added story forces a slow node, but has no random faults. | The first ten seeds must again reach both marks, and four of them reached the second at fe6e0b84. The other twenty still run. |
| `laggards::they_master_nothing...` (767b88de) | Looser. | The bug is fixed, and the file is as it was before. |
| The simulator's consumers and `stories/feed.rs` (96ea8c91) | The stories are as strict, for the new rule. The consumers were looser than described: they took a skip of lives in a *copy* of the database as cause for doubt in the original. | Only the original's mirrors count. |

## A pace that had its reason

`full_links::a_pace_comes_and_goes_with_congestion` required no pace 15 s after its load, on links that still carried only 1,500 packets a second. After other commits, one node had 2 to 3 ms then. A trace showed bursts of hundreds of blocks 2, 8 and 13 s after the load, which fits the passes that keep statistics fresh. Those did fill the links, so the pace was right, and the test's premise was wrong. A lower gain hides that, but doesn't change it.

A rewrite widened the links as the load ended (cd52fbe0). A second reader found it looser, since a pace that kept itself going on narrow links would have passed. So the test is as it was, and passes with [the lower pace](pace-by-congestion.md#on-separate-machines) that was chosen for other reasons.

## From 0.9.0 to f39e700a

Three second readers, who had written none of these changes, read the lines that tests and checkers lost since bb4ed197. They ran nothing.

### Weaker

| Test | Commit | What changed | Verdict | Reason, and what restores it |
|-|-|-|-|-|
| cli `many_wide_routines_leave_the_catalogs_readable` | 13b3780f | A `COMMIT` comes between `REASSIGN OWNED` and `DROP OWNED`. | Weaker | The test was new, but right: without the commit [the drop takes minutes](bugs/many-routines-close-the-catalogs.md). That is a known issue with no test. **Restore:** keep the first form as an expected failure, with a time limit. |
| `slices/disputes.rs`, `twins.rs`, and in `rollbacks.rs` the lone root's story and `a_server_stops_a_root_…` | a86a48f9, 85bc851f | They run only at level 4, to meet the new stored fields. | The assertions are as strict. Level 3 is not covered | A cluster is at level 3 until `baton finalize`, and these stories don't show a late witness or `--accept-older` there. **Restore:** run both levels, as `a_server_that_missed_a_wanted_rollback_only_exits` has since 577f6be2. |
| `a_proxy_and_nodes_of_different_releases_do_without_trunks`, and the rolls in `pids.rs` and `receipts.rs` | b647c2f7 | They still play 0.8 and 0.9, which are now two releases and one release back. | As strict for that pair, which this program can't meet | No proxied story pairs a proxy of 0.9.0 with these nodes, or the reverse, though keepalives and vouchers are new between them. **Restore:** add a story for `(0, -1)` and `(-1, 0)`. |
| `test_changes_that_were_undone_are_noticed` | d0a52778 | After two tables or schemas swap names and swap back, the rows must be equal, not named as wrong. | Rightly changed, with a gap | The old entries required a write to the wrong table. But nothing shows now that `--finish` doubts a table whose schema was renamed and renamed back. **Restore:** make the rows differ on the target too, and require it to name them. |

### As strict, or rightly changed

| Test | Commit | What changed | Verdict | Reason |
|-|-|-|-|-|
| Seven tests of what waited for level 3, in proxied `audit`, `gathering` and `territories`, and sessions `feed`, `least_privilege`, `replicas` and `times` | b647c2f7 | Deleted. | Rightly deleted | Each needs this program to run at level 2, which it refuses, and the branches that they tested are gone. `hot_rows.rs` still has sessions meet for a row. |
| `membership`'s `levels.rs`, `rolls.rs`, `system_area.rs`, proxied `moves.rs`, `much_damage.rs`, cli `formats.rs` | b647c2f7, af01e994, 0c41e9d3 | Levels and releases are counted one further. | As strict | Each exact level is still exact. The stories of older data store what they did before. |
| `a_server_that_missed_a_wanted_rollback_only_exits` | a86a48f9, 577f6be2 | Its lost run admits a node. Its nine earlier shapes now require the root to stop until `--accept-older`. | The test was wrong | Those shapes can't be told from [an accident](bugs/older-root-outvotes-its-witness.md). The new story also checks the reads and the skip of lives, and replaces an expected failure and a planted bug. The stop is a cost in availability. |
| `assert_nobody_is_admitted` | a86a48f9 | One server must exit, not all. | As strict | The root must now stop, and no other server may have served. |
| `versions_that_follow_the_loss_of_their_block_…` | 16234b6d, ce157137, d5c2908f | 24 updates in place of 8, which no longer left the leaf. A pause of 200 ms came and went. | As strict, since d5c2908f | A second reader found that the later updates might not spill either. The story now asserts that they do. That adds a checkpoint before its second read. |
| `a_transaction_outlasts_a_cut_of_every_trunk` | d5c2908f | It also asserts that no trunk counted as dead. | Stricter | The commit must still succeed. That mark alone can now catch the planted bug, so nothing shows that a client would notice it. |
| `a_crowd_of_wrong_passwords_is_cut_short_…`, and the unit test in `brake.rs` | f569a70b | Up to three guesses a second after the first 30, for at most 32 s, in place of under 50 in all. The unit test counts only guesses that end within its minute. | Rightly changed | The wait is now 30 s, not 3. The rate is the same, and some guesses must still be refused. The unit test's bound of 73 has three to spare. |
| `no_line_of_csv_hides_those_after_it`, and psql 18's expected failure | 01552020 | A last `\.` that could be a row gets `22P04`, whatever the client's name. | Rightly changed | The old rows required [a guess](bugs/end-marker-cuts-a-csv-load.md). Each answer is exact, and lines in the middle are tested as before. Two loads that used to succeed are now refused. |
| `a_running_stream_refuses_a_partition_whose_parent_was_secured_…` | c6a2e4e6 | The writer secures the parent itself, after its write. | As strict | Another session's `ALTER` now waits for the writer. The assertions are the same, and a new story with a planted bug has the old shape. |
| `a_message_and_a_change_of_a_publication_…` | ddb64636 | The publication is for all tables. | As strict | Only that kind still waits for a new table. The wait is asserted, and both limits are unchanged. |
| `state_that_is_made_up_gives_no_rights` | 47f34a8d | A demoted superuser's setting outlasts a move. | The test was wrong | PostgreSQL keeps it too. A borrowed or altered voucher must end the session. |
| `so_is_a_call_that_has_departed` | 851c6f24 | The node is killed at the mark, not by polling for it. | As strict | On one seed the reply came first. The same assertions prove the kill. It no longer tries the 5 µs after the mark. |
| `an_object_that_is_missing_altered_or_cut_short_…` | bba2de0c | It writes until the last piece is needed. | The test was wrong | On 4 of 30 seeds it damaged a piece that no restore reads. The assertions are the same. |
| `test_a_copy_is_promoted_…`, the unit tests of `follow`'s `script.rs` and `apply` | 6939c2e9, d0a52778 | A shared function and new fields. An unknown `SET` is refused, not ignored. | As strict | |
| The simulator's subscribers, `compare scale`, `outlines.rs`, `readings.rs`, `bucket.rs`, cli `harness.rs` and `huge_rows.rs` | Several | More checks, inputs and faults. | Stricter | The old ones keep their limits. The 2 s in `huge_rows.rs` is an exception to a check that is new. |
| `tests/levels/by-hand.txt` | Several | 17 encoders have new digests or names. | Not a test of behaviour | Their commits say that the bytes are the same. The readers did not compare them. |

### Cases that need a running cluster at level 2

This program can't join one, so the suites restate them. A simulated node of the older release runs today's code, so they require the refusal, where the cases looked for the harm.

| Case | Restated as | Verdict |
|-|-|-|
| `keeping/interval-text-passes-a-unique-index-twice` | `rolls::revised_branches::an_interval_that_was_split_otherwise_…`, and cli `revised` | As strict. Amid the roll the index is not read, and the same text gets `55000`. On backups that the real 0.8.0 and 0.9.0 made, a second insert gets `23505`. |
| `keeping/new-catalog-closes-the-way-back` | `rolls::way_back` | As strict. All three definitions must get `55000`, and succeed once the level is raised. |
| `leads/new-function-closes-the-way-back` | The same | Narrower. It has one of the three calls, and two others. `released.txt` has `pg_current_wal_lsn` and `pg_stat_clear_snapshot` at level 3, but no view in the test names them. **Restore:** add those two views. |
| `keeping/clear-notifications-outlast-the-wipe` | `notifications_in_the_clear_do_not_outlast_a_purge_of_everything` | As strict for the purge. It shows the payload in storage first, and has a long one too. But a planted bug stores it, not 0.8.0, and it searches storage, not a backup. |

## A cancel's clock, and the compact heap's tests

Both were read, not run. The counts are the author's.

| Test | Commit | What changed | Verdict | Reason |
|-|-|-|-|-|
| `sessions/cancel-waits-for-a-busy-worker` | 1237fd69 | The statement is prepared, and run on no rows, before the clock starts. | The test was wrong. As strict | A cancel that came during planning was heeded, which hid the bug in 4 of 24 runs on crowded cores, and now in none. The row's work, the 0.2 s and the codes are the same, and the control still passes. |
| cli `bulk_loads.rs`, and `a_container_leaves_the_allocator_its_slack` | 6e18638e | Removed with the fix that they tested. | Weaker: nothing replaces them | The unit test is outdated, since its code is gone. The three cli tests were not wrong: they ask what the manual still promises. [The bug](bugs/bulk-loads-abort-a-node.md) is a known issue again, but has no test. **Restore:** bring back `two_small_nodes_reload_a_table_in_turn`, or its case, as an expected failure. |

## From 3ea2afb2 to 201aded7

A second reader, who had written none of these changes, read the lines that tests, checkers and configuration lost. Nothing was run, so the figures are the authors'.
One planted bug is gone, `laggard-keeps-its-buckets`. The simulator's checkers and the test bed are unchanged.

### Weaker

| Test | What changed | Verdict | Reason, and what restores it |
|-|-|-|-|
| `they_run_nothing_until_they_have_recovered` | The others' mean may rise by 35 ms, where it had to stay under twice what it was. | Weaker | The limit went from about 58 ms to 64, though all three seeds met the old one, if only by 1 to 4%. That margin was spent by the product: with buckets spared, the mean was about 35 ms, and it is now 57. **Restore:** `during.millis < 2.0 * before.millis`. |
| The same, `it_takes_their_buckets_…` and `a_spared_member_hands_over_in_steps_…` | Nothing requires a slow node to give up its buckets. | Weaker, with the promise | The tests were not wrong: [the feature was deleted](laggards.md#buckets). Only its return restores them. The checks that no view comes, and that the work returns, are new. |
| `a_slow_mirror_costs_a_tick_no_second_round_trip` | It raises its database to level 4. | As strict at level 4. Weaker below | The load, limit and seed are the same. But the test was right: until `baton finalize`, a slow mirror now [costs what 0.9.0 spared](bugs/lost-replica-slows-every-commit.md). **Restore:** keep the first form as an expected failure, or bring the raise back below level 4. |
| `a_cell_full_of_additions_has_room_for_every_nodes_key_checks`, `a_lock_timeout_ends_a_wait_for_room_…` | They run at level 3 only. | As strict there. Level 4 is not covered | A cell still fills at level 4, for a moment or at 20,000 additions, and then names its sheets too. **Restore:** run each at level 4 as well, with `additions-never-leave-their-cell` planted. Run the first also with no bug, where its batch must not wait. |
| `a_crowd_that_fills_a_cell_can_add_to_it_again` | Its text is the same, but its cell no longer stays full. | Weaker | No story has a second addition with no savepoint in a full cell. **Restore:** tell it on `Stage::without_sheets()` too. |
| `every_snapshot_has_the_sum_of_its_commits_…` | It draws from 11 events, not 6, in as many steps. | The assertions are stricter. The runs are thinner | A case has 45% fewer folds and endings. **Restore:** draw half of 4,000 cases from the first six events. |
| `test_a_definition_that_is_made_on_postgres_calls_no_code` | It has five definitions and a whole move, but no `--check`. | Stricter for the move. Weaker for the check | The alarm now comes with the copy, so a trial that is rolled back leaves no trace of a call. **Restore:** first make `alarm` on the target, run `--check`, require that it was not called, and drop it. |

### As strict, or rightly changed

| Test | What changed | Verdict | Reason |
|-|-|-|-|
| `a_crowd_…_again_after_a_savepoint`, `…_does_not_pass_a_waiting_lock`, `a_cell_full_of_settings_…`, `so_is_one_that_was_stored_…`, `more_additions_than_a_cell_holds_…` | The old story runs at level 3. | As strict | Level 4 has the same stories, or one with 20 savepoints, but for cells that an older release stored. The crowd of settings must be refused before its 600. |
| `it_does_so_with_any_seed`, and its line in `nextest.toml` | Ten threads, an early start, and no mark. | Stricter | The seeds and the limit are the same. |
| `six_times_the_clients_…`, `a_strong_lock_outwaits_a_crowd_…` | New. Their first limits, five times and no question, became four times and under 30 before they passed. | No earlier test is weakened | Each requires its planted bug to fail. Those should give under twice the rate, and about 300 questions. |
| `a_row_that_was_written_under_a_secured_parent_…` | With the planted bug, the variant that drops is refused too. | As strict | All three must be refused without it, and two still show it. |
| `test_changes_that_were_undone_are_noticed` | A swap of columns that is undone must leave equal rows. | Rightly changed | The old entry required a wrong write. Nothing shows now that `--finish` doubts such a table. |
| `test_follow_at_random.py` | A step that did nothing now falls behind DDL. | Stricter | Seeds 1 to 3 are other runs, with as many steps and the same checks. |
| `a_body_is_the_same_without_what_postgres_adds` | Deleted with the rules on words. | Rightly deleted | `ALIKE` has 13 more pairs, judged by both servers, and matches their names exactly. |
| `a_shortcut_passes_no_slip_…` | A shortcut may pass another node's chunk if its adders' fates are known. | As strict | An unknown fate must still give none, and a property test checks each shortcut against the commits. |
| `commit/exhaustive.rs`, `exhaustive/clock.rs` | Rule 4 is checked at the record, not at the timestamp. Ticks may carry floors. | Stricter | All old cases and planted bugs remain, with more of each. |
| `follow/check-leaves-a-lock` | The function is an index's. | As strict | Baton no longer runs the check's. It still fails as expected. |
| `peaks/feed-of-additions-falls-behind` | It subtracts the backlog from a slot's lag. | As strict | The lag now includes that, so it measures what it did. |
| The nine deleted scripts of `tests/cases` | Each has a test in a suite, and `owner-cannot-run-its-check` also an expected failure for the way back. | As strict in what they require | 0.9.0 is now played, not run. The minority's fifth node was never a member, so the moment after an eviction is not tried. The two purges have no planted bug to show that 480 meet the race. |
| `tests/levels/by-hand.txt` | Digests and names of encoders. | Not a test of behaviour | `row/released.rs` keeps all its old bytes. The reader did not compare the other encoders. |
| `revised_branches.rs`, `growth.rs`, `workloads.rs`, `disputes.rs`, `mirror_crashes.rs`, `pgwire`'s tests, `cell/tests.rs`, `moving.py`, the follower's swap of columns | More inputs, fewer marks, moves and shared functions. | As strict, or stricter | |

### Cases that wait for a node with no buckets

None has that now. So three of them can't finish their set-up, and `one-stall-spares-a-sound-node` can't fail. Their copies are simulated.

| Case | Restated as | Verdict |
|-|-|-|
| `takeover/spared-node-inherits-all-sessions` | `it_is_no_successor_…` | Stricter: no session at any of 25 looks, where most of them were allowed for 5 s. |
| `takeover/joiner-and-members-fight-over-buckets` | `a_restart_just_after_the_load_…` | Stricter: 5 views, not 15. It lacks the reader, whose waits the case did not judge. |
| `takeover/spared-node-still-deals-sequences` | `the_others_draws_…` | Stricter: four in five of each node's draws take under 10 ms, where the median could take 25 more than a commit. |
| `takeover/one-stall-spares-a-sound-node` | `single_stalls_have_no_node_spared` | It allows no sparing, where one was allowed. But it has 15 stalls, and the case about 45. **Restore:** 45. |

### Promises that the manual narrows

| Page | What changed |
|-|-|
| `proxy.md` | A very slow node no longer hands over its locks. |
| `limits.md` | Additions had "no such cap", and now one node admits all of a row's. The old words were untrue. Three limits are new, and refuse what was accepted: 80 MiB for a key's search, 8 KiB for `COPY`'s `NULL` text, and about 20 of the longest numbers in a row. |
| `feed.md` | What is not in the stream yet counts towards a slot's lag. A table that had row security when it was dropped stops a stream. |
| `follow.md` | Baton skips a check that calls a user's function, and a first copy to PostgreSQL doesn't test domains' checks. The way back refuses more of a superuser's tables, and needs an owner who can run the checks. Some tables on PostgreSQL need a superuser on the source. A table that is copied anew is ahead of the others for a while. |

`guarantees.md` is unchanged, and `hot-rows.md` only promises more.

### After that reading

- `it_is_not_left_out_until_storage_has_confirmed_the_first_listings_note` was wrong: a simulated sync stalls only what comes after it, and the test relied on another append going first. It now sends one. Another reader found it as strict, in a form whose pause of 20 ms turned out to hide the planted bug. The pause is now 150 µs, and any from 0 to 300 passes.
- A new form of `a_pace_comes_and_goes_with_congestion` lifts the cap once the paces have gone. That reader found it weaker, so the old form stays beside it, as [an expected failure](bugs/pace-lingers-on-idle-links.md).
- The tests of full cells run at both levels again, the sums' test has its folds back, `single_stalls` has 45 stalls, and the slow nodes' limit is twice the earlier time again. Nobody has read those edits a second time.
- Still weaker: `a_slow_mirror_costs_a_tick_no_second_round_trip` runs only at level 4, which hides [a cost below it](bugs/lost-replica-slows-every-commit.md), and the test of a definition that is made on PostgreSQL has lost its `--check`.
