# What skew cost on sixteen machines

## The problem and its roofline

With [additions](additions.md), 16 machines made 63,600 pipelines a second where uniform keys made 109,000. Skew should cost nothing, so the roofline is the rate with uniform keys.
On 32 cores the gap was small, since round trips there don't stretch. So the question for separate machines was what the slow transactions wait for.

**Both guesses were wrong.** One was the questions of look-ups at the hottest row's home, and the other [the room in its cell](folding.md). In `baton_waits`, the 8% of transactions that took over 256 ms had
waited about 20 ms for questions and posts. The rest was blocks and descents. A start also had a convoy of row locks for 18 s.

A simulated cluster of 16 nodes with packets of 2.5 ms showed the same classes of waits. A line printed for each wait of over 50 ms then named the blocks.

## The causes

| Cause | Remedy | Commit |
| --- | --- | --- |
| A hot account's last entries lie in the leaves that the other nodes are filling. A master lent each to one node at a time. | A *glimpse*: a copy that goes round the queue. Nobody tracks it, and the request stays queued in case it is lost. | `61308240` |
| Two loans of one version made such a leaf shared, and its writer then queued behind the readers. | Only a second loan to the same node does, and the writer passes those who only look. | `61308240` |
| A writer with an old parent took each full leaf from its readers, only to step right. | It reads a leaf that is at hand. | `e36697b0` |
| A pipeline's entry whose leaf had been prefetched counted as an insert that did not wait. So hot index leaves seldom had homes. | It counts as one to post. | `55b18737` |
| An entry has its transaction's start, so some belong in the leaf before the newest, which had no home. A hot row's leaf also splits as additions fill it. | For a second or two, keys keep the home that they had. | `167355ff` |
| A look-up borrowed its index leaf from another home. | A spot goes to the one node that scans it. | `a5ee84f2` |
| An errand's reads did not share a snapshot, since a guest has a timeout. | They do. | `167355ff` |
| The planner's averages began at zero. | A heavy load's first samples count up to four times. | `2f6fd5dc` |
| A pipeline that was routed again forgot a hot row whose home it no longer found. It had not fetched that leaf, took itself for ready to dash, and locked the row. | The row stays foreseen. | `0cdb0e4f` |
| `baton_next_xact_id()` behind a commit took a tick and a packet of its own. | The commit vouches for it, and they share a write. | `af715e82` |

## Gains in the simulator

3,000 clients sent payments and look-ups flat out to 16 nodes with 2 million accounts. Cells have the fifth half second of one run each. The changes were measured in two groups, and not one by one, since a run took ten minutes.

| | A second | p99 of payments | Lock waits a second |
| --- | --- | --- | --- |
| Before | 19,400 | 1,475 ms | 308 |
| Folding in any order, the first three rows above, and homes that follow scans | 24,700 | 860 ms | 0 |
| All but the last two rows | 37,500 | 310 ms | 16 |

The first run had an index whose leaves were all full, which costs it more splits. The last made 44,800 with a p99 of 198 ms a second later. An errand's ticks fell from 17 ms to 9.

## The question for the last run

Do these changes hold 60,000 a second for five minutes and through kills, and what do the other shapes of payment make? One machine can't serve that rate with room to spare.

## Results on sixteen machines

Each column had its own set of machines, and those differ by a third, so compare ratios. Each cell is one run with 9,000 connections, and the books were correct. [The manual](measured-throughput.md#sixteen-machines) has all of the last column's runs.

| A second, and p99 | Before (`6e148534`) | The first group above | All (`16f7da69`) |
| --- | --- | --- | --- |
| Flat out | 43,300, 5.6 s, with a convoy | 84,500, 869 ms | 87,200, 317 ms |
| With uniform keys | 66,700, 451 ms, from cold caches | 149,200, 135 ms | 111,600, 203 ms |
| Ratio | 0.65 | 0.57 | 0.78 |
| At a fixed rate | 50,000 for 10 s: 1.8 s | 60,000 for 10 s: 557 ms | 60,000 for 300 s: 2.9 s |

So the first group gave no better ratio, and the later changes did. They were not told apart here. The last flat-out run was still rising, and made 93,000 to 98,000 in its last five seconds.

On one machine, 16 nodes of one thread made 45,000, 52,000 and 57,000 of the goal's 60,000, and 56,000, 58,000 and 62,000 with uniform keys. From the fourth second on, none of those Zipf runs had a p99 over 320 ms.
Three nodes of six threads had a p99 of 23 to 29 ms, where an earlier day's runs with additions had 34.

## What is left

- **The p99 at 60,000 is a backlog.** In five seconds near the end of that run, 152 of 300,000 transactions waited over 512 ms on their nodes, while clients saw 7 to 9 s. A connection has a transaction due every 150 ms,
  and falls behind for good if its mean exceeds that. The median was 90 ms. One client machine lost 3.5 cores to its neighbours, and is the likely cause. The waits were not split by client machine, so that is not shown.
- **A hot look-up takes 130 to 300 ms under load.** It waits for two rounds of questions, and for the way to ledger leaves that their parents don't name yet. Questions are now the largest part, so the first guess may yet come right.
- **The function payment collapsed,** to 740 a second with 2,000 clients. Its errands waited 9.5 s for row locks and then went back to their origins, and the hottest leaf went round all nodes. That build lacked `d4acb498`.
- **One account in every payment** took 7,000 additions a second, and its slowest posts waited 400 ms. That fits the room in its cell.

## With a hub, and compression

These are single runs of `scripts/roofline` from shortly before `a203cd0`, which compressed long messages and ran every hot payment on one node.

| Ferrowing | Seconds | A second | p99 | Longest wait | Skeleton |
| --- | --- | --- | --- | --- | --- |
| Offered 60,000 | 200 | 60,000 | 195 ms | 5.0 s, in the backlog of its start | p99 of 90 ms |
| Flat out | 20 | 81,500, and 50,300 in another run | 836 ms | 1.1 s | 152,000 |
| Flat out, with uniform keys | 7 | 108,800 | 219 ms | 2.7 s | |
| With `RETURNING balance`, offered 45,000 | 10 | 44,700 | 121 ms | 373 ms | |
| Statement by statement, with uniform keys, offered 60,000 | 8 | 60,400 | 2.5 s | 6.1 s | |
| Statement by statement, with Zipf 0.9 and 256 clients | 6 | 690 | 4.8 s | 9.3 s | |
