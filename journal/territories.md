# Making three full nodes faster than one

[The manual](../docs/hot-rows.md#tenants) describes the result, and [the design](../docs/internals/hot-rows.md#territories) has the rules.

## The problem

With two threads a node, three nodes behind the proxy made [0.8 to 1.6 times](gathering.md#figures) what one made. The roofline is three times, divided by how much more processor time a transaction takes when work is spread.

We expected false sharing to be the main cause. It was so only for `wholesale`. For three other applications, **spreading was already faster, and the policy did not choose it.** In one run each, direct clients made 5,500 a second on `parcels` and 18,200 on `api`, where one node made 2,900 and 9,100. A host had won its trial against a load's first half second, and then kept its verdict through the next applications too.

## Dividing the work

These are counts for each transaction of `wholesale`, with two threads a node.

| Option | Blocks sent | Errands | Verdict |
| --- | --- | --- | --- |
| Homes for hot leaves, as before | 1.82 | 0.65 | All warehouses lie in one leaf, so one node runs nearly all payments. |
| Direct clients that keep to five warehouses each ([before](gathering.md#figures)) | 1.8 | 0.5 | Placing sessions gains nothing while leaves are shared. |
| Cut hot leaves in halves, and cluster them by their use together | | | Not built. Each halving takes a period, growing tables change their leaves' names all the time, and cold leaves have no home to follow. |
| **Ranges of the first key column, the same in all trees** (`3bb8c4ca`) | 0.36 | 0.67 | Chosen. It needs two samples and two cuts in each tree, and covers cold leaves, secondary indexes and readers. |
| Also move a session that keeps to one tenant (`4d7c7575`) | | | Kept, since nothing else helps one that sends statement by statement. In the simulator, nine such terminals then send under 0.15 blocks and no errand. It was not timed, and a pool gains nothing. |
| Keep the writers on a host, and send it readers' work away | | | Not built. An errand costs about as much as one of `api`'s reads, and readers that stay spread already use shared copies. |

An earlier sketch kept a separate order of tenants for each family of tables. One order for all is simpler, and balances just as well, since only the sum matters.

**Only foreseen keys teach the planner.** A call that looks its tenant up departs for the right node, but if all calls do so, the territories lapse within seconds. The row layer sees only a key's bytes, and can't tell where the first column ends.

## Deciding by trials

| Seen | Change |
| --- | --- |
| A full host beat a cold cluster by 1.8 to 2.6 times, whichever was really better. | No trial while the load grows. If the work fills over two nodes, the trial waits for 10 s. |
| Such a win was right for `ledger` and wrong for `api`. | It is doubted at once if the host is overloaded, unless a tenth of the spread waits were for locks. |
| A verdict outlived its application. | It is doubted after a lull too. |
| A spread cluster was judged before it had its blocks. | It gets 1.2 s. |
| Our first rule gave divided work no host unless that had room. `billing`, which was written to check such rules, then made 5,700 a second against one node's 11,400 on a busy machine. Its hottest firm's row is held while a shared sequence answers. | Divided work that still waits much for answers gets a trial. With a `CACHE` on that sequence, it stayed divided, and its lock waits vanished. |
| One long lock wait in a light load made a host, most likely, since a test's direct calls stopped departing. | Each report of the measurement must show waits. Direct clients ask for advice only while they wait much. |

`--gather-transactions` is gone, and direct clients follow the same policy. Ferrowing fills over two nodes, so a short run has no trial, and a long one has its first after 10 s. That trial was not timed.

## Figures

These are **single runs** of `scripts/applications/run.py` on 32 cores, in thousands a second, with right data. The lone node's are from other runs on other such machines, which differ by up to a third. The new program had territories and all changes of the trials but the last. The machines of two more rounds lost most of their cores to neighbours, and their rates fell to a half or a tenth, with verdicts at random.

| | `ledger` | `checkout` | `parcels` | `wholesale` | `api` | `billing` |
| --- | --- | --- | --- | --- | --- | --- |
| 2 threads: one node behind the proxy | 3.2, 3.1 | 1.8, 1.9 | 2.9, 4.0 | 2.8, 3.3 | 9.1, 10.0 | 9.3 |
| Three, before | 2.4 | 1.6 | 3.3 | 2.8 | 11.2 | |
| Three, new | 2.9 | 2.2 | 4.6 | 5.1 | 15.0 | 8.6 |
| 12 threads: one node | 10.9 | 7.0 | 12.2 | 12.2 | 40.7, 33.0 | 37.1 |
| Three, new | 10.5 | 6.6 | 14.1 | 11.8 | 36.7 | 33.5 |
| 6 threads, direct, new | 6.7 | 5.0 | 9.9 | 9.8 | 20.6 | 19.3 |

Direct `api` had kept a host that had beaten a cold start, because errands filled that host's first worker before the others. The bar for an overloaded host is now lower.

| Ferrowing, one run each on three nodes of six threads | Direct: pipelines | Function | 48 clients | Proxied: pipelines | Function | Statement by statement |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 47.9 | 37.9 | 23.9 | 20.5 | 21.8 | 14.0 |
| New | 44.5 | 33.5 | 24.9 | 38.4 | 31.6 | 13.0 |

Both runs lost some time to neighbours. **The direct rates are 7% and 12% lower, and one run can't tell whether that is real.** No trial ended in either.

## What bounds it

| Application | Processor time when spread, over one node's | Why |
| --- | --- | --- |
| `wholesale` | 1.6 | Two thirds of its calls are errands, each with a tick and a record at its origin. Flushes rise from 0.08 to 0.35 each, and ticks from 0.19 to 0.57. Sixteen warehouses also divide as 6, 5 and 5. |
| `api` | 2 | Each write makes the other nodes fetch its index leaves again, and a third as many sessions share a tick. |
| `parcels`, `checkout` | 2.6 | They send 3.4 and 9.6 blocks each, to insert at random places. |
| `ledger` | | Nearly all transfers lock one of twelve rows, so it stays on one node, and pays for being a member. |

A profile of `parcels` on a busy machine gave 415 µs on one node and 1,100 on three. The kernel had 215 µs of that rise, and the lock protocol with the cache about 40. The rest was flat: the same code ran nearly twice as long, between more sleeps. So fewer and fuller turns would gain more than cheaper messages. Nothing was changed for that.

## A weakness that this uncovered

The story `a_node_that_cannot_work_costs_the_others_under_a_second_once` failed for a while on five nodes, with waits of 130 and 382 ms. No advice and no errand had a part in it. Two pipelines waited for a stuck worker, and each in turn kept a leaf for its 64 ms. The writer behind them then got through, and later met the stuck worker itself.

We first let the story accept two waits within one second (`499bbef0`), which made it weaker, and took that back. It passes again only because other changes have shifted its timing, and [other seeds are expected to fail](bugs/stuck-worker-delays-a-writer-twice.md). **The cause is not mended.** A stuck worker's node still sends heartbeats, and a shorter linger for all [collapsed sixteen machines](placement.md#what-was-tried).
