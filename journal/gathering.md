# Gathering sessions on one node

## Problem

Five realistic applications made a quarter to a half as much on three nodes behind the proxy as on one. A session moved only if it was sent statement by statement and met a lock, so waits for blocks, questions, sequences and errands never counted. The roofline is one node behind the proxy. And a node that was merely slow kept all its sessions.

## Design

[The rules](../docs/internals/proxy.md#shares) are in the manual.

| Option | What it gave, or why not |
| --- | --- |
| Each session asks its node where to go, and says so in its notes (`096aa992`) | It works with a proxy of 0.8.0, and cut the blocks sent by 4 to 100 times. But a new connection, an idle one and one that has lost its node all go to the wrong place first. To keep a slow node light, every session had to be pinned for a minute. |
| The nodes push shares to the proxies | Chosen. The proxy's old evening out does all the moves, and a transaction pays nothing. |
| Add nodes one at a time | Not built. Two nodes already trade half of their blocks, so a search could stop at one where all would be best. |
| Spread whenever the node is full | Not built. Clients that never pause fill any node, and two of the five applications are still faster on one. |
| Each node decides alone | Not built. A trial needs one memory, and one clock for its start and end. |
| Keep the successor's cache warm | Not built. A copy of a block needs a lock, which each of the host's writes would have to take back. |

## What went wrong on the way

| Seen | Cause | Change |
| --- | --- | --- |
| A gathered ledger still spent most of its time on errands | Leaves keep their homes for some seconds, so the host sent its work to idle nodes. | Homes are forgotten when the host changes. |
| A trial was undone, and the load then stayed spread at half of the rate | What it had to beat was the load's first 300 ms, before any queue had formed. | A trial goes on while the host is still fetching, and a verdict lapses if its winner then does worse than the loser did. |
| The host made half as many ticks a second as a lone node | Ticks are served behind commits, and a commit waits for another member's answer. That was read by a worker that was busy with clients. | A host reads its links on its first worker. |
| The same | The first guess was the 600 µs for which a busy worker holds its messages. | A host holds none. By itself that gained nothing that one run could show. |
| Sixteen nodes with links of 4,000 packets a second fell to 5 to 70 transactions a second, for 4 s in every 10 | Probably 900 sessions that moved to one node at once. No trial ever ended, as happens when its host is evicted. | A host takes 128 sessions for each worker, and 512 a second. One that is on trial has no successor. |
| On those sixteen nodes with 120 sessions, a trial made a 15th to a 25th of the rate, and came again every 6 s. A step to 1,500 a second left waits of 5 s. | Its own backlog looked like a new load. Why the host was so slow was not traced. | No trial follows such a collapse for two minutes, and none is made among over six members. That was not measured again, and such clusters thus spread as 0.8.0 does. |

## Figures

Each is **one run** on a 32-core machine, of a plain release build, and the data was right in all that were checked, which the steps on sixteen nodes were not. Rates there drift by a quarter between runs. The applications had 72 clients for 6 s, of which the last 4 count.

| Three nodes behind the proxy, over one | `ledger` | `checkout` | `parcels` | `wholesale` | `api` |
| --- | --- | --- | --- | --- | --- |
| 12 threads: 0.8.0, on another day | 0.22 | 0.25 | 0.36 | 0.53 | 0.51 |
| Gathered | 0.79 | 1.25 | 1.24 | 0.84 | 0.99 |
| And with no messages held | 0.77 | 0.60 | 0.90 | 0.73 | 0.83 |
| And with links on the first worker | **0.96** | **0.91** | **1.24** | **0.92** | **0.92** |
| The rate then, in thousands a second | 10.2 | 6.6 | 13.3 | 9.3 | 35.5 |
| 2 threads: the first version | 0.86 | 1.08 | 1.38 | 0.89 | 1.47 |
| The last | 0.81 | 1.09 | 1.28 | 0.88 | 1.56 |

In the first gathered row, the lone node's run was short of cores, which flatters it. The last rows also have other changes to forwarding and to defaults, on both sides.

With two threads, only `ledger` stayed gathered. **So a full cluster does not scale yet,** and the goal of twice one node's rate on `wholesale` and `api` is missed. To bound what placing sessions by their warehouse could give, each node got direct clients of five warehouses of its own. That made 2,505 a second against one node's 2,549, with 1.8 blocks sent and 0.5 errands for each transaction. All warehouses' own rows and districts lie in the same few leaves, so those would have to be split first, and no such placing was built.

| Ferrowing through the proxy, on three nodes of six threads | Pipelines | With 900 clients, who stay spread | Function | Statement by statement | Locking |
| --- | --- | --- | --- | --- | --- |
| 0.8.0, thousands a second | 29.8 | 45.5 | 28.8 | 13.0 | 7.9 |
| With gathering and all other changes since | 28.9 | 43.0 | 23.8 | 12.4 | 7.6 |

The function's loss was not traced, and no run had `--spread-sessions`.

| The longest wait after the busiest node is killed, at 70% of the ceiling | 0.8.0 | Gathered |
| --- | --- | --- |
| Ferrowing, statement by statement | 134 ms | 201, 175 and 315 ms |
| Ferrowing's pipelines | 219 ms | 357 and 311 ms |
| `ledger` | 126 ms, at 1,700 a second | 138 ms, at 4,600 |
| `checkout` | | 135 ms, at 3,200 |

Every run had 90% of its rate in the second after the kill's. **The goal of 200 ms is missed on Ferrowing,** whose two million accounts the successor must read anew. The 315 ms came a second after the kill, with links on the first worker. So they now stay off it for 8 s after a change of members, which was not measured.

On six small nodes with 360 connections, 40 ms were added to all that one node sent. The worst second's p99 rose to 1.4 s, was back at 0.2 s five seconds after the fault, and then stayed under 0.52 s. On sixteen with 960 connections, a step from 300 to 3,000 a second had a worst p99 of 0.96 s.

## With the other changes of its time

`69fb0d3f` and 0.8.0 took turns three times on 32 cores, with `workloads/run --threads 12 --seconds 5` and then `kill-busiest`. Both were built incrementally, with no link-time optimization or profile. Cells have the median and the range, in thousands a second. The data was right in all runs.

| | `ledger` | `checkout` | `parcels` | `wholesale` | `api` |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 18, beside the new program | 7.8 (7.6 to 8.1) | 9.9 (8.6 to 10.3) | 17.5 (16.2 to 18.0) | 13.9 (11.8 to 14.0) | 87 (64 to 91) |
| 0.8.0, three nodes behind the proxy | 2.7 (2.5 to 2.7) | 2.6 (2.4 to 2.8) | 6.7 (5.3 to 6.9) | 6.7 (6.2 to 6.8) | 23 (19 to 24) |
| New, the same | 11.5 (10.8 to 12.2) | 7.5 (6.3 to 7.8) | 14.6 (13.0 to 15.0) | 12.0 (11.9 to 12.8) | 35 (35 to 39) |
| 0.8.0, one node behind the proxy | 10.5 (10.1 to 11.4) | 8.0 (7.8 to 8.0) | 15.4 (14.7 to 16.2) | 10.9 (10.9 to 11.7) | 41 (40 to 42) |
| New, the same | 11.7 (10.9 to 11.7) | 7.8 (7.3 to 8.1) | 14.8 (13.5 to 15.1) | 12.4 (12.2 to 12.9) | 42 (38 to 42) |

**The pause is worse.** The longest wait after the kill was 284, 162 and 297 ms, against 0.8.0's 203, 153 and 79. [A warm successor](warm-successor.md) has since mended that.

## With territories, trunks, shadows and the cheaper path

`e904622e` and 0.8.0 took turns three times in the same way. Cells have the median and the range, in thousands a second, and the data was right in all runs. `direct` is from `scripts/applications/run.py` with six threads.

| | `ledger` | `checkout` | `parcels` | `wholesale` | `api` |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 18 | 8.0 (7.6 to 8.2) | 10.1 (10.1 to 10.5) | 17.4 (17.0 to 18.8) | 13.8 (13.7 to 14.6) | 87 (87 to 91) |
| 0.8.0, three nodes behind the proxy | 2.3 (2.2 to 2.4) | 2.7 (2.5 to 2.9) | 6.7 (6.3 to 6.9) | 6.7 (6.6 to 7.0) | 23 (23 to 24) |
| New, the same | 11.9 (11.9 to 12.1) | 7.4 (7.4 to 7.6) | 14.3 (14.3 to 14.5) | 12.4 (12.0 to 12.5) | 42 (42 to 43) |
| 0.8.0, one node behind the proxy | 10.1 (9.6 to 11.1) | 7.7 (7.3 to 7.8) | 15.7 (15.4 to 15.9) | 10.9 (10.9 to 11.2) | 41 (39 to 42) |
| New, the same | 12.5 (12.3 to 14.1) | 8.0 (7.9 to 8.2) | 15.6 (15.1 to 15.6) | 13.1 (12.8 to 13.3) | 45 (44 to 46) |
| New with two threads, three nodes | 3.7 (3.5 to 3.8) | 2.5 (2.5 to 2.7) | 5.4 (5.1 to 5.6) | 6.2 (5.8 to 6.5) | 17.7 (17.4 to 19.1) |
| The same, one node | 3.9 (3.8 to 4.2) | 2.5 (2.3 to 2.5) | 4.5 (4.5 to 4.8) | 3.7 (3.5 to 3.9) | 12.5 (12.3 to 12.5) |
| 0.8.0, `direct` | 2.9 (2.3 to 3.2) | 3.7 (2.5 to 3.8) | 9.6 (7.9 to 10.3) | 5.4 (4.9 to 6.0) | 33 (30 to 34) |
| New, `direct` | 8.0 (7.7 to 8.1) | 4.8 (4.4 to 4.9) | 10.1 (8.1 to 10.2) | 11.4 (11.0 to 11.7) | 43 (43 to 46) |

The longest wait after the kill was 98, 98 and 76 ms, against 0.8.0's 264, 132 and 85 at a lower rate. So the pause is no longer worse, and three runs don't show it to be better.

Ferrowing's direct pipelines made 26.4 to 27.4 thousand with 64 connections, against 21.8 to 26.1. Two of those three runs had a wait of 71 ms with no fault, where 0.8.0's longest was 18. [0.8.0 has such waits too](bugs/post-waits-for-a-kept-leaf.md).
