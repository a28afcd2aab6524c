# Scaling out over a slow network

## The problem

Ferrowing with uniform keys should go six times as fast on 16 machines as on 2. We had 13 machines of 2 cores, joined by tunnels in user space, with a round trip of
1 ms or more. Thousands of transactions a second, with 2 million accounts and 256 clients a node:

| Nodes | Uniform | With LZ4 | Zipf 0.9 | With LZ4 | By key | With LZ4 |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 7.5 | 9.2 | 7.2 | 8.4 | 11.1 | 14.6 |
| 4 | 10.6 | 13.3 | 7.6 | 9.2 | 21.4 | 26.6 |
| 8 | 16.1 | 17.1 | 4.2 | 7.5 | 34.4 | 40.3 |
| 13 | 19.6 | 20.9 | 2.5 | 2.5 | 41.9 | 47.5 |

The first column of each pair is at `d3931af`.

## Bytes, a wrong guess

Two nodes moved about 60 MB a second each, so we took the limit for bandwidth, and compressed long messages. That gave a quarter more on 2 nodes, and almost nothing on
13. Ferrowing's rows are mostly padding, so real data would gain less. It was later [taken out](bugs/lengths-leak-data.md).

## Packets

On 12 nodes each sent about 11,000 packets a second, of 1 KB on average, and carrying them took more of its processors than Baton did. A transfer is four messages, and
with 11 peers few of them share a packet. We made each link wait between writes, and changed the wait every 6 s during one run with 768 clients:

| Wait | Transactions a second | Median latency |
| --- | --- | --- |
| None | 12,400 to 14,000 | 54 ms |
| 0.5 ms, which the timer rounds up | 14,300 to 16,000 | 45 ms |
| 2 ms | 18,000 to 21,500 | 32 ms |
| 5 ms | 17,800 to 21,100 | 33 ms |

A fixed wait would slow every hand-over on a quiet network. So a link waits a quarter of its own round trip, up to 2 ms, and not at all while that is under 4 ms.

## What remains

The goal is missed: Ferrowing with uniform keys made 9,200, 10,500, 16,600 and 18,600 a second on 2, 4, 8 and 13 nodes of 2 cores, at `ccfa537`. With 2 nodes half of all blocks are at hand, and with 16 one in sixteen, so each transaction needs
nearly twice the transfers, and more of those have three parties. Six times the throughput needs a transfer to cost no more than the rest of a transaction, and on this network it costs
several times that. Storage was not the limit, since traffic routed by key goes twice as fast through it, so blocks and logs are not striped over servers. Sending only what the requester's past image lacks would save bytes, and not packets.
