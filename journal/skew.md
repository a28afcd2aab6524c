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
