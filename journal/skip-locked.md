# A worker that never reached the head of its queue

**The problem.** On eight nodes one job of a `SKIP LOCKED` queue could take a whole run. For each locked row a worker fetched the leaf and asked the holder's node, and meanwhile the others locked more rows than it had passed.

**The rule.** A row may be skipped if it was locked at any moment of the statement. An answer now says how many IDs its node had issued, so a lock with a later ID needs no question.

`skipping::no_worker_starves_on_eight_nodes` runs 64 workers on 8 simulated nodes for 5 s, with round trips of 2.5 ms. Ranges are of three seeds.

| Design | Jobs | Longest, ms |
| --- | --- | --- |
| Row by row, one seed | 615 | 5,244 |
| A leaf at once, with the count of IDs. The leaf stays for 2 ms. | 1,418 to 1,438 | 718 to 763 |
| The same, and locks that are new to a leaf since its first look need no question, one seed | 1,436 | 838 |
| **The leaf stays for 4 ms** | 1,412 to 1,459 | 547 to 669 |
| 8 ms | 1,316 to 1,358 | 514 to 598 |
| 16 ms | 1,210 to 1,249 | 535 to 769 |

The third gained nothing here, where a worker gets its ID with its lock, so it was dropped. Skipping an unknown lock with no question at all was never an option: it passes over a job whose worker has rolled back.

On real processes, 8 nodes, storage and 64 `pgbench` clients shared seven cores for 25 s. Builds with and without the change ran in turn, and the host took processor time from the third pair.

| Round trip | | Jobs a second | Longest, ms |
| --- | --- | --- | --- |
| 2.5 ms added | Before | 101, 107, 79 | 12,056, 12,304, 11,001 |
| | After | 232, 234, 143 | 853, 841, 1,315 |
| Loopback | Before | Not recorded. The queue ended 6 to 11 jobs longer, as it does when clients find no job and stop. | |
| | After | 1,372, 1,376, 588 | 499, 302, 724 |

**What is left.** The head's leaf still goes round the nodes, about four times for each job. Only bringing the workers to one node would reach PostgreSQL's rate.
