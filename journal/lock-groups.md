# Lock groups

**The problem.** 6,000 clients paid statement by statement into a ledger that refers to one row of currencies. After a pause of 2 s, at a third of the ceiling, the cluster made
234 of 1,944 payments a second and stayed there, and a node grew from 204 to 1,313 MiB. Each sharer took a place in the row's cell. Each visit looked up all 390 of them,
and each waiter at the full cell asked about each in a message of its own.

**The floor.** A shared lock on a row that nobody changes needs no message and no logged byte: a read of a cached leaf, and an entry in its node's memory.

## Options

| Option | Result |
| --- | --- |
| One question to each node, and none about sharers that don't conflict | Built first, and kept. By itself it served 929 of 936 a second after the pause, with a p99 of 36 ms, and the node grew from 158 to 262 MiB. That is one run, on a machine so busy that the ceiling was half the earlier one. |
| Queue for room at the gate | Not built. The cell would still cap the rate at 390 for each hold, and a sharer at the gate's head would stop updaters that need no room. |
| Have the leaf's home take the lock | Not built. It costs a round trip and a flush, and the cell still fills. |
| One locker for all of a node's sharers | Chosen. |

The last was once [turned down](bugs/shared-advisory-lock-stops-at-390.md) because it would hide the holders from the search for deadlocks. So nobody waits for a group: its node names
a member, and the waiter waits for that. A group is an ordinary holder ID in the cell, so no format changed. Members are not removed as they end, but are judged by their phases. A commit thus has
nothing more to do, and an abort by `baton_outcome` frees the lock at once.

A sharer that finds its node's group open only reads the leaf, if the row has no intent. On a row that is being updated it still fetches the leaf for writing, though it changes nothing there.

## Measured

Three nodes of one worker, storage and the clients shared five cores of a quiet machine. One build had groups and one had `max_lock_groups: 0`, and both had the fewer questions. They ran in turn.
The host took processor time from the third pair. The books were correct in every run that finished.

| | Ceiling, a second | Served of offered, 20 to 30 s after the pause | p99 then | A node's MiB |
| --- | --- | --- | --- | --- |
| No groups | 6,434, 6,515, 3,290 | 470 of 2,144, 428 of 2,172, 1,111 of 1,096 | 22 s, 31 s, 42 ms | 2,342, 1,443, 330 |
| Groups | 8,602, 9,706, 5,500 | 2,858 of 2,867, 3,239 of 3,235, 1,820 of 1,833 | 21, 21, 37 ms | 311, 297, 236 |

So fewer questions alone end the collapse only at low rates.

## What was left

[Lines](lines.md#convoys) have since ended the first and the third of these in the simulator.

- **With foreign keys to the accounts themselves, at Zipf 0.9, the backlog still doesn't clear.** Without groups, p99 was 29 s in two runs of three. With them it was 29 s in one, and two
  outlasted their 70 s. A further run, on a busy machine, served 411 of 1,590 a second and drained 35 s later, with 918 clients queueing for one account and hundreds for each of four more.
  That looks like a [convoy](convoys.md) of clients that hold one row and wait for another. Groups raise the ceiling, and with it the rate that this trial offers. Whether they also make the queues worse is not known.
- A transaction that has just updated a row fetches its leaf again for a foreign key's check.
- While another node's group is in a cell, the row never looks free, so new updaters pass the gate until a waiter becomes urgent. It was the same beside any sharer.
- Holders of a table's `SHARE` lock are not grouped, and waiters for room in a full cell still pass no gate.

## Tests that changed

Six tests of full cells in `transactions`, and one in `sql`, could no longer fill a cell. They now run on nodes with `max_lock_groups: 0`, with the same steps and assertions.
`any_number_of_sessions_share_an_advisory_lock` was expected to fail, and now passes.
