# 60,000 a second on sixteen machines

## The question

0.8.0 made 100,000 transactions a second on sixteen machines, yet at 60,000 some clients waited 7 to 10 s. On one machine, a rig with capped links showed full links to be the cause, and pacing by congestion cured it there. But that rig's nodes send twice as large a share of their packets to peers, and an earlier kind of pacing lost 10% on real machines.

So only separate machines can say whether the waits are gone at 9,000 connections, and whether those that remain belong to a node or to a client machine. The smallest cluster for that is the brief's own: sixteen nodes, three mirrors and four clients.
