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
