# Slow nodes

## The problem

On sixteen machines, one node whose host took five of its eight cores [made everybody's transactions twice as long](sixteen-machines.md#the-second-run). And the brief's clients each have a transaction due every 150 ms, so one that sits on a slow node falls behind without bound. The roofline is a cluster in which every client sees the mean of the sound nodes.

Release 0.9.0 *spared* such a node its sessions, homes and buckets. On sixteen machines that happened 23 times in 14 minutes, and about 40 of 86 views had no fault behind them. Testers found [three](bugs/spared-node-inherits-all-sessions.md) [bugs](bugs/joiner-and-members-fight-over-buckets.md) [in it](bugs/one-stall-spares-a-sound-node.md). And clients still waited 22 s.

## Who is slow

| Option | What it gave, or why not |
| --- | --- |
| It leaves, as a sick node does | Not built. That closes its direct sessions and empties its cache, and on those machines the trouble went from node to node within a minute. |
| Judge by its own round trips | It never found a node that ran 24 ms in every 60. That node sends its probes only while it runs. |
| Judge by a decaying mean of the others' round trips | As in 0.9.0. One stall of 0.17 s passed for a second of slowness. |
| **Judge by the lesser of their last two** | Chosen, for the verdict that takes away every role. Over half of the members must agree. It misses a node whose echoes are only often late. |
| **Judge by its transactions' times** | Chosen too, for its share of sessions, and now of homes. It finds those that the probes miss, but sees nothing once the sessions have gone. |

The verdict once [came after 3 to 4 s](bugs/spared-node-still-slows-the-others.md). The four changes against that took the worst slowdown of the others from 2.48 times to 1.43, in 9 and 20 simulated seeds, and left the median at 1.2. They were not measured one by one.

## Buckets

A build of `3ea2afb2` had switches that changed under one load of 40,000 a second, on sixteen machines. Cells have the median transaction in milliseconds, for each period of about 10 s.

| | No node slowed | One node beside 48 spinning processes |
| --- | --- | --- |
| As released | 81, 66 | 89, 92 |
| It keeps its buckets | | 102 |
| That, and judged by the lesser of two | 75, 86 | 101 |
| Nobody is spared | 75, 102 | 110 |

So sparing the buckets may be worth 10 ms beside a starved node, but periods with the same setting differed by up to 27. **That shows no gain, and it is deleted.** A node with a long delay was not tried there.

The simulator does show what that costs a smaller cluster with worse nodes. Two of eight send all their packets 30 ms late, and keep their direct clients. These are the mean milliseconds of the others' payments, which were about 29 before.

| | 400,000 accounts and 160 clients, before 0.9.0 | 20,000 accounts and 80 clients, now |
| --- | --- | --- |
| Nothing is spared but their sessions | 157, 187 | 174, 125, 111 |
| Their homes too | 132, 106 | **57, 57, 57** |
| Their buckets in place of their homes | 83, 89 | |
| Both | 47, 44 | About 35, from 1.2 times in the runs above |

The first column's first row did not forward their clients' payments. To keep the buckets' sparing without its bugs, the view would have to hold the list, or the oldest member alone decide.

## Who falls behind

The same build logged the planner's reports at 60,000 a second, through faults. In the first 12 s, with no fault, the nodes' transactions took from 109 to 187 ms. The slowest were simply slower machines: one was cut to a third of its share, and still took twice the median. Shares shrank within a second or two, and a dead node's sessions were spread to within 1%. Yet when the median client was 0.5 s behind, the slowest 1% were 5.6 s behind, and the last 9 s.

**The proxy moves the wrong sessions.** It wakes a node's sessions, and the first that are free take the moves. Those are the idle ones. A client that is behind is never idle, so it stays on the slow node for as long as that has any share. That is read from the code and shown in the simulator. The run on sixteen machines did not record where each client sat.

| Option | Verdict |
| --- | --- |
| Take all sessions from any slow node, at once | Not built. Three or four of the sixteen were slow at a time, and the rest were at their limit. |
| Have the clients that are behind move first | Not built. Those that stay would fall behind next. |
| Move every session that is behind, wherever it is | Not built. Flat out, that is all of them, every second. |
| **On a node with less than a whole share, a client that has hardly paused for a second leaves** | Chosen. Evening out then fills its place with one that has time to spare. |

In the simulator, 60 clients on three nodes each have a read due at a fixed period, for 240 turns. One node is further from storage. Cells have how far the last client fell behind, in seconds, for three seeds with turns and one without.

| Storage's distance, and the period, in ms | With turns | Without | Moves |
| --- | --- | --- | --- |
| 25 and 42, 35 | 1.2, 1.2, 1.3 | 2.8 | 134, and 20 without |
| 30 and 45, 38 | 1.3, 1.3, 1.7 | 3.3 | 143, and 16 |
| 30 and 48, 38 | 1.5, 1.5, 1.9 | 3.1 | 138, and 20 |
| 30 and 52, 40 | 1.3, 1.6, 2.0 | 3.3 | 145, and 20 |
| 25 and 48, 50 | 0.3, 0.4, 0.4 | 0.5 | 62, and 22 |

A node's last session takes no turn. At first it did, and the emptied node then passed for a sound one, and never lost the rest of its share. The table is from before that.

Those loads leave even the sound nodes little slack. Turns only share a backlog out. If the mean of all nodes is over the period, everybody falls behind, and only a faster transaction helps. A node that is under 1.3 times the median keeps its whole share, and its clients get no turns.

**A restarted node** rose from a tenth of a share to a whole one in 5 s each time on sixteen machines. But in the simulator it could get all of its share at once, since it took sessions before any plan had named it. The node that tells the proxies now names any member that is younger than its advice.

## Homes

Our guess was that homes were dealt badly, since the busiest node asked 16,000 questions a second and the median one 2,200. **The log showed otherwise.** The other nodes had within a tenth of the same uses, and the busiest had only the hottest leaf, which alone was 1.4 to 1.9 even shares. No deal can divide that.

What the old deal did lack was any notice of a node's speed, and a place that took posts never moved. Both kinds now go by the planner's shares, in one routine. A node keeps up to 1.25 times its due, since the rates are sampled and each move costs a transfer. It also keeps a leaf that is over an even share by itself, or that leaf would make one node after another look slow. This has not been timed on separate machines.

## Errands

At 60,000 a second an errand took about 250 ms, which is 16 ms for each transaction. Most errands are look-ups of a hot account. Counted from the code, one makes these waits in turn:

| Step | Round trips | At least |
| --- | --- | --- |
| To the home and back | 1 | 1 |
| A tick there | 1 | 1 |
| Asking up to 15 nodes about the row's open additions | 1, and the slowest of their commits that is under way | 1, and that commit |
| The same for the account's newest index entries | 1 | 0, if asked along with the first |
| Their ledger rows, side by side, from leaves that other nodes are filling | 1.5 and a flush, and again for each leaf that its parent doesn't name yet | 1, if each holder were asked for the row |
| Asking about those rows' writers | Up to 1 | 0 |

That is about seven round trips, a commit and a flush, against four and a commit. It also accounts for the questions: the hottest account has about 350 look-ups a second, and three rounds to 15 nodes make 16,000. With eight nodes on one crowded machine and 10 ms for a round trip, an errand waited 90 ms for blocks, 37 for questions and 17 for its tick. So it is the commit's and the blocks' chains that an errand waits for, each at its slowest of many. Neither shortcut of the last column was built.
