# An attack on the block servers

A model that wrote none of them read their code against [their rules](../docs/internals/block-servers.md#how-they-work), and checked clients' histories on real processes.

## Finds

Each is fixed, and has a simulated test.

| Find | Cause | Fix |
| --- | --- | --- |
| **A stale read.** A copy of a folder took over the same advertised name. The original was cut off from the root, and went on answering. | Reads need no check-in, and only a new address changed the map. | Each start is in the map, and raises its teams' generations. Callers name the run that they expect. |
| **A lost write.** A newcomer came back on a snapshot from before its last pass, and voted. | The pass was recorded in the map before its batches were in the root's record of the folder. | It waits for that record first. |
| **Blocks ahead of the logs.** All three mirrors were rolled back, and nothing refused that. Block servers hung silently, or served. | Witnesses gave away only a lone root. | The folder saves how much of it the root had recorded, and the server exits if the root has less. |
| **Blocks that read as zeros.** `baton check` found 59 on a server, in slices that it had given away. Had those returned, it would not have copied the blocks. | Queued writes shared a batch with their extent's freeing, and the table took them after it. | The batch drops them. |
| Three backups of five failed while one copy of three had damage and servers were being killed. | Block servers refused the request for a damaged block's version. | They answer it. |
| `--replaces` took away the wrong server, after another had moved to the lost one's address. `baton drain` chose in the same way. | The higher ID won. | The one that ran there earlier is meant. |
| `CHECKPOINT` and `VACUUM FULL` gave `58030` in an outage. | The cause crossed between nodes as text. | `40001`. |

The first two came from reading. No random fault found them.

## What held

Nine runs had 474 faults and 274,481 successful transactions, on three nodes and two to seven block servers, with 50 MB of data and caches of 8 MiB. Three runs had one copy.
The faults overlapped: kills, power losses, freezes, cuts, adding, draining and replacing, and empty, older, swapped, moved and copied folders.

| Promise | Evidence |
| --- | --- |
| No acknowledged commit is lost, none is seen in part, later transactions see it, and look-ups are true. | No history broke any of these. |
| A slice without a majority gives a retryable error. | The longest wait was 5.0 s. In an outage, commits, rollbacks, DDL, a node's recovery and a cold start each ended or gave `40001`, but for the find above. |
| A backup is one moment, also during moves. | 17 were restored, checked, and compared with the history. |
| `baton check` is right during moves. | It reported only servers that were away, and planted damage. |
| One damaged copy of three costs nothing. | 3,800 blocks were overwritten on one server, and no client got an error for damage. |
| A full disk refuses only new extents. | So it did on tmpfs, with one copy and with three, through restarts. |
| Asynchronous transfers may fail. | One run refused contexts and submissions, and had transfers end short or with an error, through power losses. |

## Leads

- A read can wait for a frozen server whose team is already out, if its own worker's connection still looks open. The story of a slice without a majority allows 100 ms for that. It failed while a new server
  enrolled twice, since nodes were then still dialling when it froze. Ending the grace early was a wrong guess. A new server now enrols once, and that wait remains.
- Three mirrors that were rolled back still served the first extent. That is [fixed](older-root.md).
- `VACUUM FULL` waits for dead logs to retire, which an outage can put off without limit. This was only read.
- `baton status --json` once had no `blocks`, amid faults of the root. It asks for the map beside the view, not after it. 100 quiet tries did not repeat that.
- Two servers that are given the same `--advertise` by mistake are taken for a replaced disk. This was only read.
- Not tried on real processes: foreign folders, an older folder with one copy, more than seven servers, or a second block file.
