# Mirrors without a leader

Storage was the only machine whose death stopped the cluster. Three mirrors had to lose nothing and keep
every wait under 500 ms, even if a node dies at the same moment, and to keep 80% of the throughput.

## Who orders things

| Option | Cost |
| --- | --- |
| A leader that replicates everything, with a Raft library | Each append takes two round trips, node to leader to follower. A tick needs a second one too, or a lease, to show that the leader is not deposed. A frozen leader costs a timeout and an election, on top of the node's own timeout. A slow leader slows everyone. |
| Nodes write to all mirrors, with a leader for the clock and the view | Appends take one round trip. The timeout and the election remain, on every commit's path. |
| No leader (chosen, `b03131b`) | Three messages for one, and sometimes a second round trip for a tick. Nothing detects a mirror's failure, so there is no timeout to tune. |

The first two were reasoned through, not built. Between two machines a round trip took about 1.5 ms, and a
timeout that load does not trip is 300 ms.

Only the view needs agreement, a few times for each crash. A consensus library would have brought a leader, a
log and snapshots for that, and its messages would have had to carry two things that it has no place for: the seal
in the first phase, and the log's tail before the second. With them, one round decides the view, the fence and the
end of each dead log. Without them it takes a second round for the ends. So it is single-decree Paxos, in 170 lines
without I/O, and the exhaustive model runs those lines.

On one server the promise is not synced, since the proposer dies with it. A change of view took 2.9 and 3.4 ms
before (`1bc28a7`), and 3.2 and 3.8 ms after (`c22e501`).

## The clock

A tick with two unequal readings raises the lower mirror at once, and ends with that answer or the third reading,
whichever comes first. Waiting 1 ms for the third before raising (`88a8d1e`) saves a message, and measured the same:
77,000 and 121,000 ticks a second from 16 nodes, against 77,000 and 134,000, on a busy machine.

The guess that a slow mirror would then cost nothing was wrong. With 50 ms added to one mirror's network, 96 clients
on separate machines fell from about 8,700 transactions a second to 7,850, because every unequal pair of readings now
took the second round trip. So a mirror that keeps answering last is raised far ahead, once, and counts as past every
reading until the others catch up. In the simulator that took the share of slow ticks from a quarter to the network's own
3%. It has not been measured again on separate machines.
A dead mirror can't be raised, so there the second trip remains.

Timestamps must be unique, and two mirrors can give the same reading to different nodes. So a timestamp is three
times the reading plus the seat. Giving each mirror stripes of consecutive timestamps would have kept a tick a plain
range, but every raise would then skip a stripe, and at a million ticks a second 64 bits would last months.

## A disk that forgets

The plain way is to let a returning mirror copy the others and then vote. That loses a write: a node holds the old
disk's confirmation, the mirror rebuilds from two that lack the write, the second confirmation arrives, and the node
counts two. The same race takes the clock back, and decides two views. An epoch in the decree would close it, but
then a cold start would need a quorum before any mirror could catch up. Incarnations need no agreement, and they also
carry addresses, so moving a mirror and adding a seat came at no further cost.

A rolled-back folder looks like a restart. Comparing it with what the others last saw of it misses the newest
writes, and demanding both others at every start would leave two of three unable to resume. So a mirror copied from
both whenever it could, and fell back on the comparison, until [that lost commits](copies-and-older-folders.md). That makes every restart a catch-up, which must be cheap. A
list of recent writes in memory would be lost at just that time, so it is a file, at 4 KiB for each batch.

Growing from one server passes through a set of two, in which both are needed. Going straight to three would let the
two newcomers form a majority that has nothing.

## What the tests found

The exhaustive model found no flaw in the rules, and fails without each of them. With two proposers and a lost disk
it has 1.3 to 1.7 million states for each pair of wishes, and with three proposers and no loss 2.5 million.

The simulator found the bugs, all outside the rules:

- A repair locked the control record twice.
- A read of a living node's log waited for ever for a tail that only a dead mirror had.
- A trim that was on its way at the fence left one mirror's copy starting after the decreed start.
- A read reported a full disk, when it was its write to a second mirror that had found no room.

Random faults did not catch the planted bug that counts a former incarnation in 40 seeds, and caught the one that votes
before copying only by luck. Both have stories.

## What it costs

[docs/storage.md](measured-costs.md#what-mirrors-cost) has the current figures. Sending blocks to only two mirrors, and
letting the third copy them, would spare a third of a node's writes. It was not built, because three mirrors already
kept 99% of one server's throughput at `9117f77`, when hot rows were the limit. With those faster, the share is 86%.
