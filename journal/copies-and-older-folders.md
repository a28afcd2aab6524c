# Copies, older folders and the sole survivor

## Problem

Kills, pauses and power cuts lost nothing, but three slips did, with no error. A copy of the folders, started for a test, followed its saved
addresses to the original and took its seats. A mirror whose disk had been rolled back voted beside one that had been down, and the two histories
were later merged by block version. And `--sole-survivor` cut each log separately, so it could fail to open, and it issued transaction IDs again.
The options below were reasoned through, and only the chosen ones were built.

## Telling a copy from the original

| Option | Verdict |
| --- | --- |
| Refuse to start at new addresses without a flag | `baton up` picks other ports by itself when one is taken, so an ordinary restart would fail. |
| A new ID for any folder at a new address | A lone server in a container changes its address while its nodes keep running. They would refuse it. |
| A new ID when a whole set has new addresses | **Chosen.** No running node can follow such a move anyway. Once the ID differs, the saved addresses are harmless. |

A lone server's copy keeps its ID, so the ID in a heartbeat is not enough. A node also requires that its own storage has listed the sender's token.

## A restarted mirror

"One rolled back, one stale, one absent" looks exactly like a power loss with one machine dead, so only waiting is safe. Members that kept running
can vouch instead, because they were told of every write that they made.

The first guess was that the members are enough. They are not: a former member's blocks may be on the absent mirror and the rolled-back one alone,
with its log gone. So each folder also records how many former members' blocks it has. The second guess was that a pass from one voting mirror
proves that. A story showed the rolled-back mirror proving it to itself, from the stale one. Now both ends of the pass must be voting.

A mirror that returns after the others went on without it can't know whether its last appends were acknowledged. Counting only those that it knows
to be would merge the histories after a single lost commit. So any longer log is a fork, and the price is a needless rebuild after some power losses.

## A consistent cut from one mirror

| Option | Verdict |
| --- | --- |
| Follow the chains of block versions in the logs | It misses reads. A node can stamp a row from another node's commit record, and the cut would keep half of that transaction. |
| Have the mirrors take cuts with a pause, as a backup does | A block could be stored only after the next cut, and the survivor would lose commits that it holds. |
| A scalar logical clock | A mirror learns that it has everything below a value only from every node, so one frozen node would stop all block writes. |
| A vector clock of confirmed positions | **Chosen.** A block waits only for appends that a majority already has. |

The vector lists only members. The view's number stands for the dead, since a mirror that has completed a pass since that view has their whole logs.
Storage reads need no vector, because the lock on a block always comes by a chain of messages from its last writer.

## A consistent cut from two mirrors

At first an epoch cut nothing, since after a plain power loss there is nothing to cut. But if one disk was rolled back to about the time of the stale
mirror's stop, the two could hold an append without one that it depends on, or a retired log's absence without its blocks.

| Option | Verdict |
| --- | --- |
| Make one a sole survivor, and rebuild the other | After a plain power loss, each may have the only copy of some commits. |
| Put the cut in the epoch's record | The operator's command would choose it from reports that may be out of date, if the third mirror is only cut off. |
| Let the two copy from each other, and cut in the epoch's first decree | **Chosen.** The logs stand still by then, and Paxos settles any decree that was half made. |

A survivor drops every append whose view is later than its last complete pass. Two mirrors can't, because that would lose commits after a plain power
loss. They do so only once they have found something missing. For the same reason, a pass between mirrors that don't vote no longer counts as complete.

A change can be missing from both blocks and logs, if a mirror skipped a trimmed part or a full disk ended its hold. Two sound folders can look the same,
so the operator must say which it is.

## Costs

| Check | On the commit path |
| --- | --- |
| The database's ID and the tokens | Nothing. They are checked for each heartbeat and each new connection. |
| Doubts, vouching and epochs | Nothing. They act when a connection opens or a mirror starts. |
| The frontier in an append | One mutex and 4 bytes, and with mirrors about 5 bytes more for each member. No further sync or round trip. |
| News of the vector clock in a message | One atomic load and one byte. With mirrors, a mutex at each end and about 5 bytes for each log that has moved. |
| A block waiting for logs, and a log held for blocks | Nothing. A mirror keeps about half a second more of log, and saves its control record when that hold moves. |

All checks together were measured on Ferrowing, as the ratio of `9c2642f` to its parent. Both clusters ran at the same time on one 32-core machine, each
with three nodes of two threads and `baton bench --accounts 100000 --connections 192 --duration 8`, six times. Other work kept the machine's load
near 100, so each cluster made only 1,400 to 2,500 transactions a second, and a cost of under about 15% can't be told from the noise.

| Storage | Median ratio of rates | Range |
| --- | --- | --- |
| One server | 0.94 | 0.85 to 1.07 |
| Three mirrors | 1.05 | 1.00 to 1.15 |
