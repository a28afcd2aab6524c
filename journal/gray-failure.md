# Sick nodes

**Problem.** Membership judged a node by its heartbeat, which has a thread to itself and needs only small packets. So a node could be
useless and stay a member. At `0156828`, with three nodes and paced payments on each:

| Fault on one node | What the other two saw |
| --- | --- |
| One worker thread stopped | No commits, and ten evictions in 15 s, all of healthy nodes. The timer that finds a mute link ran on the worker that owned the link, so only the healthy end complained, and a cut evicts the end that complains. |
| Its appends could not reach storage | No commits for as long as the fault lasted. |
| A wrong MTU | A stall, an eviction, a readmission on a small handshake, and the next stall. |
| It ran a twentieth of the time | An eighth of their pace. |

The hard part is the opposite error. The home of the hot rows runs with every core busy, and slow storage delays everybody's log. Evicting
for either makes things worse.

## How others do it

| System | Approach | What Baton takes |
| --- | --- | --- |
| Huang and others, *Gray Failure* (2017) | Names the cause: the detector and the users of a component observe different things. | Measure the work that peers wait for. |
| Oracle RAC | A monitor in each instance watches the lock processes, and ends the instance if one hangs. The limits are tens of seconds or more. | A node watches its own workers. |
| CockroachDB | A node that finds its disk stalled for 20 s exits. | A node watches its own log. Baton's disk is shared, so it must first rule out storage. |
| Lifeguard, in HashiCorp's memberlist | A member that is slow itself becomes slower to accuse others. | A node's own lateness is never held against others. |
| FoundationDB | Workers report degraded peers. The controller excludes a few, and none if very many are reported. | A trouble that most nodes share evicts nobody. |
| IASO, at Nutanix | Peers score each other by timeouts, and an outlier is restarted or quarantined within minutes. | Compare with peers, and keep a relapsing node out for longer. |

All of these wait far longer than a second, because a wrong verdict is costly for them. Here it costs a blink and no data.

## Who decides

| Option | Why, or why not |
| --- | --- |
| Shorten the timer of a mute link | Not built. Links are served by workers, so overload looks the same, and one mute link doesn't say which end is at fault. |
| Peers vote on each other's latency | Not built. The busiest node is always the slowest, and in a shared cache everybody waits for the same blocks, so all nodes look slow. |
| The node judges itself, with its peers' heartbeats as evidence | Chosen. Only it can see its threads and its log. If its heartbeat thread fails too, it falls silent, and the peers evict it as they always did. Ending a life needs no vote, so the consent rule is unchanged. |

## Telling sickness from overload

Each test uses something that load does not change.

- **A worker.** Load makes its queue long, but each turn stays short. So the watchdog counts turns, and not the delay of a ping. It also asks the
  kernel whether the thread is runnable. A blocked thread gets 500 ms. A runnable one gets 2 s, because one row may lawfully compute for a second. So an
  endless loop still costs the others 2 s.
- **The log.** A fixed limit on the oldest append would evict the one node that writes, whenever storage is slow. Comparing with the peers' recent appends
  fails too: they are soon all waiting for the sick node's blocks, and append nothing. So they make empty appends on request. The evidence is a count of
  those, and not their speed, so it holds on a disk of any speed.
- **The path.** A late echo only starts a test. The test runs between heartbeat threads, on new connections, and compares large packets with the small ones
  of its own handshake.
- **The processor.** The kernel wakes a light thread promptly on busy cores, and not under a quota or a stopped hypervisor.
- **Loss.** Heartbeats are numbered, so they measure it for free. Full links lose packets too, so heavy traffic excuses it.

A first version kept a sick node in while any peer had any symptom. Then slow storage, which gives every node a symptom, would have let one stuck thread
stall the cluster. Symptoms are now ranked, and only one that is as grave counts. Half of the nodes still stay, because the least sick of those who
leave has counted only nodes that don't.

## Results

On a 32-core machine that other work kept fully busy, with a development build. The longest wait of the healthy nodes' clients, with three mirrors:

| Fault | Longest wait | Healthy nodes evicted |
| --- | --- | --- |
| Each of four workers stopped in turn | 0.61 s | 0 |
| Large packets to storage dropped | 0.59 s | 0 |
| Large packets to peers dropped | 0.61 s | 0 |

With one storage server, the healthy nodes kept their whole pace beside a node that ran a twentieth of the time, and 77% beside one that lost a tenth of
its packets, from 10 s after the fault began. Six nodes of four workers and three mirrors, all on four cores with 3,000 clients flat out, evicted nobody in two minutes.

## What held workers

An eviction is the wrong answer to a statement, so these were fixed where they arose.

| Cause | Fix |
| --- | --- |
| `jsonb @>` compared every item with every other: 22 s for 90,000. | Items are indexed by their scalars: 0.2 s for the whole statement. What stays quadratic has a limit. |
| `VALIDATE CONSTRAINT` yielded once in 128 leaves, and tokio runs 61 turns before it looks at a socket. | It yields by rows, and any task that yields after half a millisecond lets the sockets in. The longest payment beside it was 32 ms. |
| Freeing the rows of a refused sort: 1.6 s. | They are freed a chunk at a time: under 0.1 s. |
| A full pipe on standard error. | A thread writes the log, and drops lines when it must. |

## The heartbeat storm

With 64 nodes on six cores, a dropped heartbeat changed an opinion, each change was sent at once to all, and each one received made the receiver
judge the whole cluster again. Now news is rationed, a process judges once for all the heartbeats that are waiting, and the socket has a larger buffer.
The regular heartbeats still grow with the square of the members, to about 97,000 a second for 64.
