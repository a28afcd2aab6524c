# The audit of 0.7.0

A model that wrote none of Baton, apart from [six fixes of its own finds](attack-on-archives.md), listed the promises afresh from the project's goals and the manual. It then recorded clients' histories on real processes under load and faults.

## The load and the faults

One ledger uses the new features together. Its 42 clients pay by pipelined additions, by reservable columns statement by statement, by functions with exception blocks, and under locks at all three isolation levels.
Triggers count, trace, notify, and check the balance at commit. Entries are partitioned, a serial index takes posts, and one client in seven is bound by row security. Two in five go through two proxies.
Beside them run six listeners, a job queue, temporary tables, a long report, and DDL that replaces a function and a policy, and attaches and detaches partitions. An archive runs throughout.

Nodes, storage, block servers, proxies and the archive are killed, frozen and cut off, and lose power, several at once. A power loss closes no connection, and drops or tears unsynced writes.
Folders are also wiped, rolled back, swapped and copied, and block servers added, drained and replaced. The six runs have 3 to 5 nodes, one or three storage servers, and 0 to 27 block servers in one or three copies.

## The promises

| Promise | What the history must show |
| --- | --- |
| No acknowledged commit is lost, and an error means aborted. | The final tables are exactly the effects of the committed payments, triggers' rows included. |
| Nothing is partly visible. | In each snapshot, the hot balances are those of the transfers that it lists, and those are a prefix of the listeners' order. |
| A later transaction sees a commit, and DDL too. | No read lacks what any client had been told of, by a reply, a read, a look-up or a notification. |
| A fault adds at most 5 s. | No wait has over 5 s without a fault, or 30 s in all. Overlapping faults make this weak, so the bank below times single ones. |
| Outcomes are true, and IDs unique. | Each look-up agrees with the data: while running, at the end, and in each restore. |
| A node that is cut off writes nothing. | It confirms no commit that was sent during the cut. The bank also checks minorities. |
| Faults come in four forms. | No other SQLSTATE occurs. |
| Isolation, keys, bounds and sequences hold. | No lost update, unrepeatable read, write skew, duplicate, overdraft, doubled job or value out of order. |
| Policies bind a role. | It sees exactly its tenant's rows, also after its session has moved. |
| A notification comes once, in one order, and only for a commit. | Listeners agree with each other, the clock and the rows' versions, with no holes. |
| A proxied session outlasts its node. | It keeps its connection, role, settings and temporary rows, and a pipeline runs again unseen. |
| A restore is one moment, within a second of `--time`. | Restores of seconds, gaps' edges, increments and backups in parts pass the checks of the final tables, and `baton check`. Each gap has a fault of the root or the archive. |

These histories don't judge encryption, limits on input, upgrades, monitoring, SQL's breadth or the scale that Baton is designed for.

The checker can fail. It names all 36 violations that are planted in a sound history, and it reported 36 lost commits when storage's syncs were made to lie for half a second before a power loss.

## Compared with the list for 18f433c

The five original promises stand as they did. [An earlier comparison](promises-compared.md) has what was narrowed up to 8c4817e. New since then are the promises of the proxy, block servers, archives, additions and
reservable columns, routines, notifications, row security, partitions, several databases and rolling upgrades. Their weak points are:

- With block servers there is no `--sole-survivor` or `--accept-older`, so the loss of two root replicas needs a backup.
- An archive's restart leaves a gap until it has a new base. So does a stall of the root, for its length.
- A node that has been evicted may still answer `UPDATE 1` within a block, which then can't commit.
- A proxied session ends if its node dies during a `ROLLBACK TO`. The proxy's page had left that out.

## Results

These are of 76a857ce, from `cargo build --release` without link-time optimization. Each ran once, on a fresh seed. Other tests ran beside them, so the machine had up to five times as much work as cores.

| Check | Result |
| --- | --- |
| The ledger, six runs | No lost commit and no wrong answer. **One run failed the bound on waits twice,** with 5.2 and 5.7 s outside any fault. Both were rounds of several DDL statements, timed as one, and no payment failed it. The cause was not looked for. |
| A bank under each fault that Baton must survive, on one storage server, on three, and on block servers | All passed, with 360,471 commits. The longest wait was 2.0 s. |
| The older checker of histories, five seeds | Four passed. **One failed,** with a needless `40P01` for a `LOCK TABLE`, and with that checker's own mistake about `57P01`. Both are described below. |
| The same without that mistake, on those seeds, and once on block servers with power losses | All six passed. A seed fixes the faults and not the timing, so this does not clear the `40P01`. |

The ledger's runs had 115,581 transactions and 335 faults. 68,015 payments committed, 25,919 of them through a proxy and 5,305 under policies, and 673 were left in doubt.
There were 4,690 snapshots, 159,577 notifications heard, 75,755 posts, 87,757 additions, 5,386 errands and 56 restores. The archive covered 584 of 634 seconds, and named the rest as gaps.

## Earlier runs

These ran on earlier builds, mostly while the machine had two or three times as much work as cores. Every failure is listed.

| Failure | Verdict |
| --- | --- |
| One scan took 7.6 s, of which 5.4 had no fault. | **Open.** It read the range that another transaction was loading, and ended 1.3 s after that was rolled back. Others kept their pace. That it trailed the load is a guess. |
| One `40P01` for a `LOCK TABLE`, among clients that lock in order, in the older checker with mostly pipelines and with kills. | **Unexplained.** Pipelines that insert into that table last were stuck until then, so one may take its table lock early. A simple trial did not show that. |
| Three runs of the older checker reported wrong outcomes. | That checker takes a leaving node's `57P01` for a look-up's answer. Without those five errors, the two histories that were judged again are clean. The third had no other violation. |
| A backup was no prefix of the listeners' order. | The check asked too much: both commits were unconfirmed at the cut. It is now only counted. |
| Three proxied sessions ended. | Each lost its node during a `ROLLBACK TO`, as above. |

A second model reviewed those three corrections of the checkers. Partitions also gave two wrong answers beside a concurrent `DETACH`, which 9146df49 fixed, and [one that is open](bugs/execute-plans-before-its-snapshot.md).
Under this load on the full machine, `baton check` of 40 MB passed 40 s three times. With a third of that other work and no faults, it took 8 to 18 s.

## The simulator and the old bugs

At 76a857ce, all 261 cases of fixed bugs pass. Of 10,000 fresh seeds from 420000, four fail and are untraced: 424438, 424686 and 429910 (`Continuity`), and 424789 (`Progress`). At bf031dfe, seed 17 of `partitions` fails `Progress`.
