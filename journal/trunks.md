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

The applications' `api` ran through a proxy of eight threads to one node of twelve, over loopback, on a 32-core AMD EPYC with no other work. Each figure is one run of 3 s, in thousands of transactions a second. One program played all parts, by switches that only `98bdb799` and `60494062` have. Packets include the 4 or 5 of the client and storage.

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

A third machine, whose host took much more time, gave 30.5 and 27.4 without trunks and 35.4 and 27.8 with them, and for 600 clients 44.0 and 42.5 against 48.9 and 40.1. Its first round was too disturbed to count. On three nodes there, `checkout` made 4,450 and 4,760 a second against 4,630 and 3,860, and `wholesale` 4,780 and 7,030 against 7,830 and 7,840. Those show no more than the noise.

So a small cluster gets about one trunk for each of a node's workers, and from nine nodes on a proxy's worker has one for each node. With 72 clients that is no faster than before, within the noise, and with 600 it was 2 to 15% faster on the second machine. There the proxy's time for each transaction fell from 108 to 114 µs to 97 to 103, and from 73 to 58 to 64. The node's hardly changed. So trunks don't cure what `api` loses to the proxy, which is the hop itself: direct, the first machine made 45,000.

## Where packets are the limit

These ran flat out through a proxy on [the rig](pace-by-congestion.md), whose six nodes send 4,000 packets a second each. There were 360 clients, and each figure is one run of 4 s. The books were correct.

| | A second | The proxy's packets for each | The nodes' to it | The proxy's µs | The nodes' µs |
| --- | --- | --- | --- | --- | --- |
| A connection for each session | 3,420 | 1.02 | 2.02 | 56 | 904 |
| Trunks with no pace | 4,410; 4,480 | 0.53 | 0.60 | 47 | 710 |
| **Trunks** | 4,350; 4,350 | 0.26 | 0.28 | 45 | 725 |
| *The proxy sends at most 1,500 packets a second* | | | | | |
| A connection for each session | 1,390; 1,390 | 1.08 | 1.91 | 81 | 1,150 |
| **Trunks** | 4,410 | 0.22 | 0.23 | 44 | 724 |

The pace by itself halves the trunks' packets, and costs 2% of the rate while the proxy's link has room. It stays for the proxy whose link has none. It was not run where a node's processor is what delays the pings.

## What it costs

| | Without | With trunks |
| --- | --- | --- |
| The longest wait when the node with all 96 sessions is killed, at 9,000 a second statement by statement | 114; 77; 95 ms | 81; 79; 122 ms |
| A lone client's `SELECT 1` over loopback, in nine runs | 193 µs, from 171 to 242 | 211 µs, from 174 to 254 |

At first the lone client lost about 100 µs. The proxy's watch counted as a session of the worker that read the first trunk, so the session went to another, and each request woke two threads. The figure fell once that was mended. An earlier guess, that a timer on the reader's worker was the cause, gained nothing that showed.

Before the successor was [kept warm](warm-successor.md), two kills with trunks had waits of 313 and 331 ms, against 136 to 186 without. But each run was offered 70% of its own ceiling, which was 11,400 a second against 7,200 to 9,500.

Sessions now share a trunk's fate. One lost packet delays them all until it is sent again, and after a cut from every node they all wait for TCP's back-off, idle ones too. A session's own `tcp_keepalives_` settings reach its client's connection, but not the trunk.

## The great storm

Through a proxy, [the great storm](the-door.md) now holds, in one run, and in four more with the door changed as below. The clients had caught up 6 s after the surge, and no node was evicted. Without trunks the same program held too, but took 14 s. Direct clients were not run.

With half the clients and packets, and cores that were full, it did not recover in 20 s. In a second such run, 1,300 of the 2,000 clients were waiting to log in, and their number fell by 15 to 40 a second. `baton bench` keeps a connection that has timed out until it has the next, so the nodes never saw those sessions leave. Since a channel's log-in takes few packets, the node's door was then widened for channels, and also opened altogether. With cores to spare neither changed anything, so the door is as it was.

## 50,000 connections

One machine held 50,004, through three proxies of two threads and five nodes of two, without TLS. It took three proxies because a process could open only 20,000 files there. Each connection inserted a row, a node was killed, and each inserted another. All 100,008 were stored, under 50,004 process IDs.

| Resident memory for each | In the proxies | In the nodes |
| --- | --- | --- |
| Logged in | 9.0 KiB | 25.6 KiB |
| After its first insert | 9.2 KiB | 30.5 KiB |

The kernel's memory for the sockets is not counted. It had about 200 besides the two for each client, where it would have had 100,000.

## Not built

The proxy doesn't answer a lone `BEGIN`. An earlier trial put that at 3 ms of a payment's 33, on round trips of 2.5 ms.
