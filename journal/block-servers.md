# Block servers

## The problem

Every mirror holds all the data, and 2 TB at 60,000 transactions a second needs about 460,000 disk operations a second with three copies. So the blocks had to spread over 16 to 300 disks, while a
commit and a change of view still wait for none of them.

## What spreads

These were weighed on paper.

| Option | Why not |
| --- | --- |
| Many small mirror sets | Each has its own Paxos, journal and forks, and a change of view would wait to seal them all. One dead set would stop every recovery. |
| Spreading the logs too | The fence, the end of a dead log and a backup's cut would each span machines. The root's link carries the logs with room to spare. |
| Fencing only when a request names a newer view | No data is harmed, but a model showed an evicted node's late write reaching a majority, which the guarantees forbid. |
| A permit from the root for each write | Chosen. It adds a check-in to a write, for which no client waits. |

## Choices made while building it

**A lost folder is a new server.** The first sketch marked a server as rebuilding, and raised its slices' generations. That needed its own rules beside those for moves, and it could strand data: a disk that merely failed to
mount would lose its vote for good, even if another copy then died. With a new ID, a rebuild is an ordinary move from a silent leaver, and the old folder keeps its record until each move is done. The mirrors' incarnations
are then needless for counting answers, since a new generation voids those of the lost disk.

An older folder is emptied, though most of its blocks would do. It could be from a history that was given up, in which the same versions had other contents, and nothing proves that it is not.

**The map is changed by amendments, not compare-and-swap.** 300 servers that enrol at once would otherwise retry 45,000 times, each with the whole map. The root applies a pure function, and plans after each change, so no process has to stay
alive for a drain to end.

**Eight teams to a server.** With more, a rebuild reads from more disks, but two failures meet in some slice more often. By arithmetic for 99 servers, that is 24% of pairs in different zones, against 98% with slices placed at random.

**A caller shows which root it has met.** A copy of a root's folder has the same map, addresses and secret, and admits lives with the same numbers. Its nodes would have written into the original's block servers, under the original's permits.
The database's ID does not tell a lone root from its copy, and the running server's does.

**A folder is looked up in the map before it shows its witnesses.** Otherwise another database's folder would make the root take itself for an older copy, and exit.

**Freeing is a batch.** It goes through staging and the list of writes, so the table's digest stays provable. The table still goes by block ID, in pages of 488, so an extent takes three pages where two would hold it.
Indexing it by place would save a third of its memory, and make it depend on the list of extents. As it is, each of the two can be rebuilt. A folder with the 24,000 extents of 200 GB, made with 64-byte blocks, had a table of 303 MB and
started in 0.8 s (one run).

**A cursor covers a set of slices**, and following the list takes turns with comparing tables. The mirrors compare everything first, which at this size would outlast the list and never end.

## What the tests found

- A follower waited for ever at the address that its source had left, after two folders were swapped. Random faults found it in the fourth seed.
- A starting server that had met an older copy of the root refused the right one afterwards, since it remembered the copy's incarnation. It now forgets what it heard and starts its admission again.
- Random faults did not catch the planted bug that skips the last pass, in ten seeds, because the follower closes the gap before the root has answered. It has a story.

## Not done

Rebuilding a silent server without the operator, changing the number of copies in place, calling off a drain, and giving freed room back to the file system. The planner counts slices, and knows nothing of the disks' sizes.
