# Posting to cold leaves too

**Tried and removed.** Commit `68817f68` has it, with a planner that chooses the trees, and `55b18737` takes it out.

## The idea

On 16 nodes nearly every cold write moves a leaf: 2.3 blocks of 8 KiB for a transaction, with four lock messages each and a past image. A post is three short messages.
So each leaf of a tree that all nodes add to would stay at its master, which everyone knows without a plan. Lukewarm leaves would have no queues, and caches no duplicates.

## The question for separate machines

Does that raise the ceiling where links and packets are dear, or do a post's two round trips cost more than the blocks that they save? Loopback has neither cost.

## Result

Sixteen machines as in [skew.md](skew.md), with one build and a switch that scattered every tree. Each cell is one run, and the books were correct.

| | Leaves move | Scattered |
| --- | --- | --- |
| Uniform keys, flat out | 149,200 a second, p99 135 ms | 123,800, 200 ms |
| A node's link meanwhile | 215 MB and 33,000 packets out a second | 97 MB and 26,000 |
| Zipf, flat out | 84,500, 869 ms | 55,300, 1.1 s |
| Zipf, offered 60,000 | p99 557 ms | 3.5 s |

It halved the bytes, and these machines are short of packets and processor time, not of bytes. A payment fetches its three leaves side by side in a round trip and a half, and a cold leaf needs no flush.
Its two additions go one after the other, and each waits for a flush. The host took more processor time during the scattered runs, so the gap may be overstated, but there was no sign of a gain.

Sending both additions at once would save two round trips of seven. It needs a way to run a tail again with its additions in turn, since a refusal would otherwise be waited for out of the client's order of locks. That was not built.
Where bandwidth is the limit, as between zones that charge for it, this is worth another look.
