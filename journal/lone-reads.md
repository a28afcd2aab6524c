# Three copies for the packets of one

## The problem and the roofline

At [2 TB in one copy](two-terabytes.md), each node's link was full at about 25,000 packets a second. At 60,000 transactions a second a node read 11,000 blocks and wrote 5,250, in 8,500 packets and 44 MB.
With three copies, each read asked a second server for its version, and each write went to three. Over 300 servers hardly any two of those would share a packet. By arithmetic that is 24,000 packets and 130 MB for blocks alone.
The floor is what one copy costs.

## Reads

These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| The master remembers the stored version, and a read takes any server that has it | A master knows only the blocks that are locked, a tenth of all. Most reads are of the others. |
| A table of all versions on the masters | 130 MB on each node, which a remaster would have to move. |
| The server asks a second for its version | It spares the node's packets, but adds a round trip to each read, and doubles the servers' packets. |
| A lease that makes one server a slice's primary | Safety would rest on time. |
| Writes wait for all three, unless the map excuses one | **Chosen.** It is much like Kafka's in-sync replicas. No reader needs a lease, because a node loads a block only under a lock, and the map's number already travels with the messages that bring the lock. |

Two cases were easy to miss, and each has a planted bug. A dead node's write that reached a majority is not stored until the awaited servers have it too. And a server that gains a vote has missed the writes since its last pass.

The first version gave up on a server after a fixed time. But a story requires that a dead log is retired within 300 ms beside a frozen zone, and a limit that short would resend every write to a busy disk.
So a writer now asks a question that needs no disk, on another connection, and gives up early only if that goes unanswered.

## Writes

Patches would cut the bytes further, but make each server read the old page. A relay needs no new rule: each server gets the write under its author's life and stamp, and asks for its own permit. Its price is one more hop, for which no client waits.

With many servers, each node also keeps to one zone. It then talks to 100 servers and not 300, so as many of its requests share a packet as with one copy. The price is that the zones' caches hold the same pages.

Check-ins were halved to 2,500 a second, since they were up to half of a root mirror's packets.

## Measured

With 96 servers in three copies, at about 47,000 a second flat out, one node sent 5,700 packets with data and 30 MB a second to block servers, while nodes read about 7,500 blocks and wrote 3,400. So each page left once.
With one copy on 100 servers it was 0.50 packets for each read or write, and here it is about 0.52. **The old way was not run on those machines,** and the three changes were not timed apart.

That run passed servers over 91 times in 65 s, five of them eight times each. Their machines lost up to 45% of their one core to neighbours, and the limits were then 330 ms of silence and 630 of lag.
Each new map also woke every server's followers, which then copied writes that were still on their way. The limits among many servers are now 1.5 and 2 s, and a follower hurries only for a new generation of its own teams.
