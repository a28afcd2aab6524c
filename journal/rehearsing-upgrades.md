# Rehearsing an upgrade, and replacing the secret

**The problem.** This release has one [level](levels.md), so nothing wrote by the level, and the first real roll would have been the first test of one.

| Option | Why not |
| --- | --- |
| A second build, from a patch or a feature | A change to `model` rebuilds every crate, and the simulator needs both releases in one program. |
| A real level 2, and an option that caps a process at 1 | It ships an option that only tests need, and a format that nobody does. |
| A range of levels in each server's `Config`, as the first tests had | Commands, backups and decoders have no config, so a reader that played the old release would still have read the new format. Removed. |
| The platform says which release a process plays | Chosen. Like a planted bug, it is a constant zero without the simulator's marks. |

The made-up level changes the header of every message between nodes and of every append, since those are the two things that an old process meets at once:
a peer's message, and a dead node's log. These were weighed on paper.

**Figures.** In the story, the longest of six clients' waits through 30 restarts was 175, 173 and 271 ms on three seeds, in simulated time. With two proxies that are replaced as well, it is 191, 352 and 335 ms.
On real processes, `tests/cli/rolling` ran three times on an idle 32-core AMD EPYC machine, in the tests' build. The longest wait of about 20,000 payments was 27, 23 and 22 ms
for the levels, and 18, 22 and 16 ms of about 15,000 for the secret.

**What it found.** The first roll of real processes stored a payment that its client took for failed. A stopping proxy closed right behind its last reply, and Rust's
blocking driver drops a reply that it reads together with the end. A node already waited for the client's next request or half a second of silence, and the proxy now does too.
The test also changed to the asynchronous driver, since a loaded machine can keep a client from reading for longer than that.

**Proxies.** `baton finalize` can't count them: they are not members, and anybody may watch a node, so counting watchers would let a stranger block it. A proxy only
keeps most of what it gets, so it needs just one level in common with its node.

**The secret.** A process accepts two and uses one, which takes three passes of restarts. Reading it again from a file would spare the restarts, but connections that the old
secret opened would then have to be found and closed. Tickets were sealed by a token of the one secret, which would have ended each proxied session in the second pass.
They now have both too. A failed decryption wipes its input, so a heartbeat is copied once while there are two secrets.

**Certificates** are read every 2 s and compared. `inotify` or a file's time would have to follow the links by which Kubernetes replaces a mounted secret.
