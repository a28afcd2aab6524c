# An attack on the block servers

A model that wrote none of them read their code against [their rules](../docs/block-servers.md#how-they-work), and checked clients' histories on real processes.

## Finds

Each is fixed, and has a simulated test.

| Find | Cause | Fix |
| --- | --- | --- |
| **A stale read.** A copy of a folder took over the same advertised name. The original was cut off from the root, and went on answering. | Reads need no check-in, and only a new address changed the map. | Each start is in the map, and raises its teams' generations. Callers name the run that they expect. |
| **A lost write.** A newcomer came back on a snapshot from before its last pass, and voted. | The pass was recorded in the map before its batches were in the root's record of the folder. | It waits for that record first. |
| **Blocks ahead of the logs.** All three mirrors were rolled back, and nothing refused that. Block servers hung silently, or served. | Witnesses gave away only a lone root. | The folder saves how much of it the root had recorded, and the server exits if the root has less. |
| Three backups of five failed while one copy of three had damage and servers were being killed. | Block servers refused the request for a damaged block's version. | They answer it. |
| `--replaces` took away the wrong server, after another had moved to the lost one's address. `baton drain` chose in the same way. | The higher ID won. | The one that ran there earlier is meant. |
| `CHECKPOINT` and `VACUUM FULL` gave `58030` in an outage. | The cause crossed between nodes as text. | `40001`. |

The first two came from reading. No random fault found them.

## What held

HELD

## Leads

- Three mirrors that were rolled back still serve the first extent, and take commits to it. A rollback by only a server's last batch or two is not noticed, if that server died before its next save.
- `VACUUM FULL` waits for dead logs to retire, which an outage can put off without limit. This was only read.
- `baton status --json` once had no `blocks`, amid faults of the root. It asks for the map beside the view, not after it. 100 quiet tries did not repeat that.
- Two servers that are given the same `--advertise` by mistake are taken for a replaced disk. This was only read.
- Not tried on real processes: foreign folders, an older folder with one copy, more than seven servers, or a second block file.
