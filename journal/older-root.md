# A root that is older than its block servers

## The problem

If all three mirrors were put back to older folders, the block servers refused them, but nodes still joined and served the first extent as it had been. Two more gaps lay behind that.
Only a server that *started* compared the root's record with its own, so one that had been frozen or cut off simply checked in, and overwrote the evidence. And a server that had got no write
since the snapshot could not tell at all.

## Options

| Option | Verdict |
| --- | --- |
| A server that finds the root older tells it, and the root stops. | Nodes are served until the first such server arrives. And one wrong folder of a block server would spoil a root that had been restored on purpose. |
| No node joins until every team has checked in. | Exact, but one lost server with one copy would stop every cold start, and the sound slices could not even be dumped. |
| No node joins until one server has. | A server that has been down since before the snapshot would vouch for it. |
| No node joins until the servers in half of all seats have. | **Chosen.** A database that lacks more serves next to nothing. Seats are counted and not servers, so that losing a zone of many small servers stops nobody. |

For half to be enough, every server must know how far the root got. So it also saves its folder while the root's journal grows, and the root's record of those saves is its clock. An idle database still causes no saves.

## What went wrong

The simulator's nineteenth seed stopped a sound server. Its older folder had been emptied, but the process still remembered how far the root had recorded that one, and compared it with the new folder's record after the next restart of a mirror.

## What remains

A rollback is not noticed if it is by less than about 5 s and the servers stopped then too, or if half of the seats have been away since the snapshot. No block is then ahead of the logs on the servers that serve, so the state is an older one but consistent.
That is also what three mirrors give without block servers.
