# Trunks: many sessions on one connection

## The problem

Each proxied session had a connection of its own to its node. So a request and its reply each took a packet and two system calls, and a reply that was slow took a bare acknowledgement besides. On [sixteen machines](sixteen-machines.md), a proxy's machine was near its limit of packets at 14,000 transactions a second. In [a storm](the-door.md), each client that came back cost its node a handshake.

**The roofline.** A trunk's packets can't be fewer than its writes, and a write can only carry what gathered since the last. At 14,000 a second, a proxy with two workers has 440 transactions a second for each pair of a worker and one of sixteen nodes. That is 2 to 5 for a packet at a pace of 2 to 10 ms. With a trunk for each of a node's seven workers too, it is 62, and hardly any two would meet. So a large cluster needs few trunks. But with few, a node's worker must hand most requests to another.

## The design

[The internals page](../docs/internals/proxy.md#trunks) has the rules.

| Question | Chosen | Instead of, and why |
| --- | --- | --- |
| A library | `baton_wire::Sender`, which batches and paces the nodes' own links, under nine kinds of frame | `yamux` or `h2`. Each has one task do all of a connection's writes, and reads the real clock, which a simulated run must not. Neither was tried. |
| The stream type | A channel is a `TcpStream` | A second type. The lobby, the watchers and the session's loop stay as they were. |
| Credit | 32 KiB, and loans from a pool | A fixed window. A small one caps a long result at 16 MB a second on 2 ms, and a large one lets each client that reads nothing keep that much outside `--memory`. |
| The proxy's key | Proved once for the trunk | Once for each resumption, which took a round trip or a spare connection, and a signature. |
| The pace | The nodes' own rule, on pings | The time of sessions' exchanges, which lock waits lengthen. |
| Replication | Its own connection | A channel. It fills its packets anyway, and would stand in front of short replies. |

These were reasoned, and not timed against each other.

## How many trunks, and who reads them

`scripts/applications` ran `api` through a proxy of eight threads to one node of twelve, over loopback, on a 32-core AMD EPYC with no other work. Each figure is one run of 3 s, in thousands of transactions a second. One program played all parts, by switches that only the commits of these trials have. Packets include the 4 or 5 of the client and storage.

| | 72 clients | Packets for each | 600 clients | Packets for each |
| --- | --- | --- | --- | --- |
| *First machine* | | | | |
| A connection for each session | 39.7; 39.3; 40.1 | 10.1 | | |
| One trunk for each of the proxy's workers | 37.7; 37.0; 36.2 | 8.8 | | |
| One for each pair of workers, with its sessions on its reader | 38.8; 38.5; 38.1 | 10.3 | | |
| *Second machine, whose host took time from the first round* | | | | |
| A connection for each session | 32.0; 38.2; 38.1 | 10.0 | 39.0; 41.7; 42.1 | 7.9 |
| One trunk for each of the proxy's workers | | | 41.5; 43.7; 46.8 | 5.7 |
| The same, all read by the first worker | 29.0; 33.0; 34.8 | 8.8 | 36.5; 46.4; 46.4 | 6.2 |
| **About one for each of the node's workers, with most sessions on their reader** | 37.1; 39.0; 39.7 | 9.0 | 39.7; 45.5; 48.3 | 5.9 |
| The same, and a busy node leaves 600 µs between writes | 27.1; 37.7; 34.7 | 9.1 | 42.4; 42.1; 45.2 | 6.1 |

**Two wrong guesses.** A trunk for each pair of workers seemed natural, but 72 clients on 77 trunks share nothing, and only pay for the frames. And the first worker, which has no sessions, seemed the quickest reader, but it has every commit and tick to see to.

So a small cluster gets about one trunk for each of a node's workers, and from nine nodes on a proxy's worker has one for each node. With 72 clients that is no faster than before, within the noise, and with 600 it is 2 to 15% faster. The proxy's time for each transaction fell from 108 to 114 µs to 97 to 103, and from 73 to 58 to 64. The node's hardly changed. So trunks don't cure what `api` loses to the proxy, which is the hop itself: direct, the first machine made 45,000.
