# Homes for hot leaves, on 16 machines

[The manual](../docs/hot-rows.md) describes the result, and [hot-rows.md](hot-rows.md) what came before it.

## The problem

On 16 machines of 8 cores, Ferrowing offered at 60,000 a second fell to 8,400, with a p99 of 26 s (`923860e`, which has the contention design of `0156828`).
`baton_waits` showed the slow transactions waiting for row locks and errands. Each node guessed homes from its own misses, and took each hot leaf away every 8 s to check its guess.
Errands that waited went back to their origins, which fetched the hot leaves, and so made more errands wait.

## The roofline

A skeleton that only sends Ferrowing's messages and keeps its lock queues ran on the same machines, with its best design, additions that wait at a leaf's holder. On three
clusters it made 143,000, 165,000 and 152,000 a second. At 60,000 its p99 was 95, 83 and 90 ms. On faster links it has made 305,000.

The machines were virtual, and shared their hosts. A round trip took 2 to 3 ms when idle and about 10 under load, and a machine could lose from none to 3.5 of its cores to its neighbours for minutes.
**Every figure here is one run** of 6 to 20 s, and one build's ceiling ranged from 50,000 to 82,000 within a quarter of an hour. So only collapses, and their absence, are proof of anything.

## What was tried

In order, each on top of the last. The changes landed together in `867841f`, because none held the rate without the rest. So their own gains are known only as far as this shows.

| Change | Result |
| --- | --- |
| Homes planned from samples, indexes cut ahead of inserts, and four ticks in flight | Uniform keys held 60,000, with a p99 of 240 ms. Zipf 0.9 fell to 4,000: leaves left after 2 ms, before their partners came, and everyone queued for the baton. |
| Leaves linger for 20 ms | Offered 40,000, the p99 was 9 s. |
| Wound-wait in place of the baton, with a hub of 11 leaves | About 40,000, with a p99 of 10 s. |
| A hub of 85 leaves | 70,000 with 4,000 connections, and a p99 of 145 ms. |
| One home for all 237 contended leaves | 10,000. The home's link was full at 105 MB a second, and descents queued for shared locks on inner blocks. |
| The hub of about 75 leaves, and inner blocks renewed as hints | 60,000 held, with a p99 of 146 to 164 ms. Flat out it reached 121,000 for a second, and then fell to 9,500. |
| At most 64 or 128 errands under way for each worker | No change by itself: 8,900 and 9,600, against 11,400 with 2,000. |
| Errands among pipelines no longer go back after 1.5 s, and the hub is chosen by shares instead of rates | Flat out it stays at its ceiling, 58,000 to 64,000 on that cluster. The excess waits at the hub's door. |
| A hub with 8% or 4% of the uses, in place of 15% | 6,000 and 3,500. With a linger of 16 ms in place of 64, 8,200. |
| A pipeline that waits for its leaves looks at the plan again | From a standing start, the longest wait flat out fell from 9.0 s to 5.8, and the slow phase from about 14 s to 4. |

Wound-wait was first tried in the simulator, with a thousand pipelines on twelve hot rows across 16 nodes, and 16 slow clients among them:

| Design | Commits | Longest wait |
| --- | --- | --- |
| The baton | 6,768 | 2.5 s |
| Wound-wait | 4,828 | 12.7 s |
| Wound-wait, and holders of row locks go first | 10,538 | 1.5 s |

## Wrong guesses

- That planned homes would be enough. Pairs of hot leaves with different homes are the trouble. Such a pair is served about once in 30 ms, so any leaf with over about 130 uses a second must share the hub.
- That one home for everything is best, as it is in the skeleton. Each errand brings the home a cold leaf and later sends it on, so the home's link fills first.
- That bounding the errands under way would stop the collapse. It came from errands going back, and from a hub that shrank as the rates fell.

## The log of the hub

Runs of over 30 s then stopped dead for 20 s. The hub logs about 10 MB a second, and its log had reached the bound of 256 MiB, at which all writers waited.

| Change | Result at 60,000 a second |
| --- | --- |
| Small writers wait only at what the log's reader can hold, up to 1 GiB | The stop comes after 96 s in place of 27. When the hub was killed, 312 MB of log were scanned within 109 ms. |
| A busy block is stored once for each checkpoint, and not again at every sweep | No gain: the stop came after 92 s. It is kept, since those writes were needless. |
| A bound of 2 GiB, and storage moved off a loop device | No stop in 200 s. The first trim came after about 95 s, and all logs then stayed at 1.2 GB. Which of the two did it is not known. |

Storage wrote about 6,500 blocks a second on these machines, and the hub has past images of some 200,000. A trim needs two rounds of those writes, and none came in 90 s.
So the margin is thin. A cure needs faster block writes, a trim that needs one round, and writers that slow down before they stop.

## What limits it now

The hub. It runs about a quarter of all transactions, at 300 µs of processor time each with a flat profile, and its link carries a leaf each way for each. With uniform keys, and so no hub, the same machines make 109,000 to 125,000.

Additions that wait at a leaf's holder would remove the hub, and are the only known way to serve statement-by-statement clients on hot rows. They are not built.
A debit that is conditional on the balance collapses too: it reads its row once more before it locks it, while the pipeline holds its first lock. It served 13,800 of 45,000 a second offered. It has since been [mended](bugs/conditional-debit-collapses.md).

Pipelines can also starve on rows that statement-by-statement clients hold. The audit had 88 waits of over 5 s in 196,000 transactions. Ending a pipeline's gathering after four such holders, in place of 64,
left 51 in 239,000. That is no cure, and one run on 16 machines fell behind with it, so it was not kept.

## A hub that fits its node

The hub was tuned on nodes of six threads. Sixteen nodes of one thread had made about 40,000 a second before it, and made 12,000 with it. A profile of all nodes together showed only polling.
Each node's own waits showed the cause at once. On six such nodes, with 1,024 clients, 835 to 869 were waiting for admission at the hub, and fewer than 20 at any other node were doing anything but wait for an errand.

The roofline is the hub's one thread. Its leaves had 15% of all uses, so it ran about a quarter of all transactions, beside those of its own clients.

### Fixed shares

One run of each, on eight cores of a busy machine, with 2 million accounts. Thousands a second, and the longest wait.

| The hub's share | Six nodes, 1,024 clients | Five nodes, 3,000 clients, 6 ms added to each round trip |
| --- | --- | --- |
| 15% | 19 (0.5 s) | 14 (1.2 s) |
| 7 or 8% | 43 (0.2 s) | 18 (1.0 s) |
| 3 or 4% | 33 (0.2 s) | 12 (4.3 s) |
| None, but every contended leaf has a home | 33 (0.2 s) | 17 (2.1 s) |
| No homes at all | 33 (0.4 s) | |

The machine's speed drifted by a half between these runs, so only the first row stands apart. The long waits on the slow network were convoys at rows, as on the 16 machines. So no fixed share suits both.

### What the planner goes by

| Signal | Verdict |
| --- | --- |
| The hub's processor use | Polling fills an idle core, and a hub can also be short of its link. Not built. |
| The hub's queue alone | A hub that waits for pairs of leaves has a long queue too. Shrinking it then is how the rate collapsed before. Not built. |
| Whether its errands' seats are all taken | On a slow network they are taken in both cases. Not built. |
| **Its queue against the whole cluster's waits for blocks, unless its own waits for leaves and rows are over twice those for storage** | Chosen (`02e9e83`). A fetch and a commit cross the same network and the same busy loop, so their ratio needs no tuning. |

A first version shrank by 15% in each period. With 6 ms added, on the busy machine, it made 17,000, 10,000 and 2,700 a second, where the fixed hub made 11,000 and 14,000. The worst run was a convoy at the hub's rows from its first second on, and its cause
is not known. The second slumped just as the hub shrank. Errands that are already queued still run at the old home, and take back the leaves that it has given up, so the step is now 8%.
On an overloaded machine, the final version then made 5,100 to 11,000 in three such runs, with waits of up to 4.1 s. The fixed hub made 5,500 in two, of which one was a convoy with a wait of 13 s. So the convoy is older than the sizing.

### Result

32 quiet cores, 3 million accounts, flat out, no LTO. The range of three runs that alternated with `bd7888f`, in thousands a second.

| | Fixed hub | Sized hub |
| --- | --- | --- |
| 16 nodes of one thread, 9,000 clients | 11.1 to 14.5 | **35.8 to 40.1** |
| 8 nodes of two, 4,000 clients, 3 ms added | 20.2 to 21.5, with a p99 of 1.6 to 1.7 s | **41.9 to 47.3**, with a p99 of 0.37 s |
| 3 nodes of six, 512 clients | 60.2 to 63.2 | 60.2 to 62.2 |

That build had posts too, and made none in these runs. It has not been run on separate machines.

Raising the threshold for inseparable leaves as the hub shrinks (also in `02e9e83`) then gave 36.5 to 40.5 and 41.0 to 41.6 in the first two rows, on another such machine. That is no gain, so it was taken out.

### What limits it now

The 16 small nodes make 47,800 to 49,600 with uniform keys, so skew still costs over a fifth. About 8,000 of the 9,000 clients still queue at one node, and the p99 flat out is 3.4 to 4.1 s.
By arithmetic that node is the home of the hottest leaf alone. That leaf is in 4.5% of all transactions, which is 1,700 a second, and a worker gives errands half of its turns when its own clients have a backlog too. A node makes about 3,100.
No placement can divide one leaf. Serving both queues in order of arrival would even out the waits, and only [additions](additions.md) remove the limit.

Updates that are sent statement by statement are still not sampled. Nothing could act on their homes until a session can move to one.
