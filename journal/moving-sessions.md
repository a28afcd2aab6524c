# Moving sessions to their hot rows

## Problem

A row that passes between two nodes waits for a commit and a transfer. A pipeline avoids that as an errand, but a transaction that is sent statement by statement can't.
The roofline for moving its session is the rate with all clients on one node.

## Method

Eight two-thread nodes and one proxy served 64 clients, statement by statement, for 8 s, of which the last 4 count. PostgreSQL 18 ran before or after them.
The machine's 32 cores were shared, at a load of 18 to 59, and one program's rate varied over tenfold with that. **So the rates are rough.** What decided each step was
where the sessions ended up, which is a count. The books were right after every run.

## What was tried

| Rule | Where the sessions ended up | |
| --- | --- | --- |
| Go to the largest crowd among the nodes whose locks were met. A node that is 70% busy takes no more (8677b6c6). | Ferrowing split 41, 20 and 3, and the ledger 48 and 16. Each made under a third of its rate on one node. | A node batches more as it fills, so it is that busy long before it is full. |
| A node is full only if its transactions also wait longer to start than for rows and blocks (b9e908ae). | 61 to 64 on one node. The ledger, tpcb-like and the queue gathered within 3 s. | Kept. |
| The same, in the slowest runs | Ferrowing and the ledger stayed spread. | It asked for two contests in about a second, which a session with long waits seldom has. Now two within 5 s will do. |
| The same, on TPC-C-like | Each warehouse's eight sessions gathered, on five nodes in all, and made 458 a second. | Their rows differ, but lie in the same leaves. One run under the first rule made 5,550 on four nodes, which was not explained. |
| Go to the largest crowd of all, whoever was met. | 64 on one node, and 4,719 a second. | Chosen. Groups that truly share nothing now also share a node, until it is full. |

Asking the planner of errands for a hub was set aside. It samples only pipelines, and forgets a leaf once one node makes all its writes, which is just what moving achieves.

## Result

Transactions a second, from one run each unless a range is given.

| | Ferrowing | Ledger | tpcb-like | TPC-C-like | Job queue |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, four runs | 4,386 to 8,830 | 2,915 to 4,074 | 2,070 to 3,163 | 2,802 to 3,400 | 3,868 to 4,318 |
| The proxy at b9e908ae, three runs | 749 to 9,530 | 318 to 5,754 | 636 to 3,455 | 194 to 458 | 962 to 2,690 |
| The proxy with the chosen rule, at the lowest load | 10,777 | 5,030 | 5,720 | 4,719 | 3,846 |
| With 2.5 ms added: PostgreSQL | 3,480 | 1,380 | 1,153 | 672 | 2,334 |
| Direct connections, spread | 1,100 | 372 | 108 | 113 | 143 |
| The proxy with the chosen rule | 876 | 438 | 684 | 414 | 1,039 |

With 2.5 ms, **Ferrowing and the ledger gained nothing**. After 14 s, 53 and 64 of their sessions had gathered, and they made 775 and 278. That was not traced. Two guesses: Ferrowing's last
remote sessions slow the hottest row for all, and the new home must first fetch a million accounts' leaves from the other nodes.

## Gathering at once

Counting each node's sessions through such a run showed three causes.

1. **They gathered late.** Each node chose by the contests of the last 100 ms or so. With slow turns those are a handful, so the nodes chose differently, and sessions wandered for most of the run. On a busy machine they had not met after 19 s.
2. **They gathered anywhere.** The chosen node had to fetch nearly every leaf, with a hot row locked. The earlier trial had put its clients on the node that had loaded the data.
3. **The runner counted too long.** `pgbench -T` starts its clock before it connects, which took over 2 s with the delay and a password. The rate was divided by seconds in which nothing had run.

Contests now count for a second, a node's cached blocks count too, and all choose the oldest node that comes close. A session that has met two contests also follows a crowd that has gathered, however little it has lost itself.
These changes were measured only together, and along with [lines](lines.md). Each side had eight cores of a quiet machine, for one run. In all but one, 63 or 64 sessions met on the node with the data, and the books were right.

| Baton's rate over PostgreSQL's | `UPDATE` | `FOR UPDATE` first | Ferrowing | Ledger | tpcb-like | TPC-C-like | Job queue |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [With 2.5 ms](measured-throughput.md#hot-rows-statement-by-statement) | 1.05 | 0.48 | 0.66 | 0.71 | 1.02 | 0.80 | 0.42 |
| With no delay | | | | 0.70 | 0.75 | 0.57 | 0.55 |
| Baton's rate then | 3,815 | 1,109 | 7,970 | 3,814 | 4,041 | 2,277 | 3,335 |

PostgreSQL's first three rates without the delay were cut from the output. A turn at one row takes 1.3 round trips of 2.5 ms, against PostgreSQL's 1.4. With `FOR UPDATE` it takes 5.2 against 2.5, since the reply waits for the last holder's tick and flush.

**What is left.** Without the delay all sessions share one node's two threads, where PostgreSQL has the eight cores. The job queue pays for two commits and a snapshot, and its short run still had the gathering in it.

## Long queues

Two rules kept sessions apart just when the queue was longest. Both were found by reading, after sixteen machines still showed the hottest leaf going to every node.

- A session moved only after two contests that *ended* within 5 s, which a wait of 5 s rules out. The wait itself no longer counts, and one long wait is enough to follow a crowd that has gathered.
- A node asked about crowds when a contest ended, and the answer served the next 500 ms. A node with one or two contenders left never had one in time. It now asks during the transaction.

They were measured only together, in one run each on sixteen machines with 256 clients. All waiters were then on one node.

| | Before | After | PostgreSQL, from the same clients |
| --- | --- | --- | --- |
| Statement by statement | 2,830 | 3,880 | 3,550 before, and 4,480 after |
| Locking | 700 | 1,620 | 1,640 before |

The later runs were longer and had faster links, so only the ratios compare. A turn at the hottest row took 4.6 ms. Of that, 0.9 went on cold leaves that the node had yet to fetch, and the proxy added 0.5 to each round trip.

With turns of 250 ms, only 14 of 24 sessions had met after four rounds. The first guess was that a second has too few contests to choose by, so longer waiters now count for their node too. That changed nothing there.
The cause was that sessions on the line's keeper never waited for another node, and so stayed. A turn now says whether its line has waiters elsewhere.

**A larger crowd costs nothing once it has met.** In the simulator, with foreign keys and 2.5 ms round trips, 500 clients on one node made 8,000 to 8,400 a second, and 2,000 made 7,800 to 8,300. Spread over eight nodes, they made 2,500 and 2,200 to 2,500.
There, the holder of one hot row waits longer for the holder of another. But 2,000 clients that all start at once queue up before any can move. On sixteen machines that first queue took 20 s to drain, at 1,100 to 2,500 a second, and the rate then reached 4,000.
