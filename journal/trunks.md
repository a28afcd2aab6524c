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
