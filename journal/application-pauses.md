# The applications' pauses

## Problem

Ferrowing met the goal of 200 ms, but `checkout` once [waited 1,321 ms](warm-successor.md#with-the-other-changes-of-its-time) after a kill. We suspected a timer of one second, a dead node's lock, a cold successor or a sequence. It was none of those.

All figures are from 32 cores, with three nodes of six threads, 72 clients through the proxy, and plain release builds. Each is one run's longest wait in milliseconds, counted from when the transaction was due. The traces also polled the nodes' metrics, and told a transaction's own time from its wait to be sent. The machines' speeds differed by about a tenth.

**The roofline** is [a warm successor's](warm-successor.md#problem): 20 ms, and the longest wait without a fault, which is 10 to 60 ms here.

## checkout

**The wait was there before the kill.** In four traces at 4,200 a second, the longest wait was 905, 514, 1,042 and 869. In the half second before the kill it had been 809, 474, 978 and 824, and no transaction took over 114 itself. `parcels` did the same.

That rate is 88% of what one node makes, and more than three spread nodes usually do. The runner killed 4 s into the load, when [the policy had left it spread](bugs/trials-leave-a-backlog.md) for most of that time. The host then drained the backlog at only 600 a second. The runner now prints the longest wait before its kill too.

| At 4,200 a second, and killed after 4 s | After the kill | Before it |
| --- | --- | --- |
| `fe6e0b84`, in 11 runs | 132 to 1,042 | 22 to 978, where it was noted |
| A host that beat a trading cluster is not doubted: the four traces that gathered | 118, 127, 132, 204 | 34, 34, 40, 132 |
| The six traces in which the work filled 2.0 to 2.1 nodes, and so stayed spread | 177 to 801 | 212 to 718 |
| Two runs that were not traced | 441, 508 | 330, 444 |

Four more runs lost much of their processor time to the machine's host. The old program waited 483 and 1,817 in them, and the new one 1,145 and 2,587, of which most was again there before the kill.

The third row led to a bar of 2.25 nodes for work that trades blocks. Spread `checkout` takes 2.3 times the host's processor time, and full nodes of two threads, which should stay spread, fill about 2.5. **That change was not timed.**

Not doubting the host cost nothing that one run with two threads could show, but for direct `parcels`. Through the proxy, `checkout`, `parcels` and `api` made 2,462, 4,871 and 17,726 a second, against 2,425, 4,999 and 17,890. Directly they made 2,897, 5,373 and 19,392, against 2,840, 5,912 and 19,027.

## wholesale

This one's wait does follow the kill. Its work is [divided](territories.md), and [a dead owner's tenants ran everywhere](bugs/dead-owners-tenants-run-everywhere.md) until the next plan.

| At 7,000 a second, in turns | After the kill | Blocks sent a second, from 100 to 250 ms |
| --- | --- | --- |
| `fe6e0b84` | 482, 365, 678, 243 | 18 to 21 thousand |
| **A neighbour is the heir at once** | 217, 240, 282, 194 | 7 to 13 thousand |
| And the borders are drawn again only after a second. Not kept. | 325, 298, 257, 308 | 7 to 10 thousand |

The seconds before had waits of 43 to 68. **The goal is still missed.** Shadows for each territory might meet it, and would take a third of each cache. They were not built.

## Once the load has settled

These have the heir and the rule about doubt, and were killed 16 s into the load. The figure in brackets is from the second before. `scripts/applications/run.py --targets proxy --threads 6 --kill --seconds 30 --rate RATE NAME` gives them.

| | A second | The longest wait |
| --- | --- | --- |
| `ledger` | 5,500 | 72 (26) |
| `checkout` | 3,400 | 116 (82) |
| `checkout` | 4,200 | 98 (43), 103 (41), 86 (27), and **587** (130), which was not traced |
| `parcels` | 6,800 | 46 (26), 60 (12), 63 (36), and **642** (370) on a starved machine |
| `wholesale` | 7,000 | **309** (48), **231** (33) |
| `api` | 22,000 | 40 (7) |

## Ferrowing's direct rates

They had looked [7 to 12% lower](territories.md#figures) in single runs. In three turns with 64 connections, `fe6e0b84`'s median second made 23.5, 25 and 23.5 thousand, and 0.8.0's 21.5, 22.5 and 22. With function payments, one run each made 23 thousand. The proxied function's 5% was not looked at again. Their [waits of 70 ms](bugs/post-waits-for-a-kept-leaf.md) are not new.

## Seen on the way

- A planner that takes over from a dead one doesn't know that the members have changed, and may begin a trial within the 8 s that should have none. That gathered a spread `checkout` a second or two after the kill, which helped it, so it stays.
- Behind a proxy with `--spread-sessions`, nodes may still try a host, and territories don't count for as long as that lasts.
