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
