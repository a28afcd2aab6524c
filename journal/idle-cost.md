# An idle cluster rests

## The problem

Every process sent every other 24 heartbeats a second, and probed each link four times a second. So an idle node's cost grew with the cluster,
and the cluster's with its square: 8 idle nodes took 3,340 packets a second, and 64 took 157,000 and all of the four cores that they had.

The floor is a constant for each node, since a frozen one is noticed within 250 ms if only a few others listen to it. Links are different. There are N² of them, and
no scheme with a constant for each node can test them all four times a second. But a link that nothing uses holds nobody up.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Beat more slowly in a larger cluster | Failures are noticed later. Not tried. |
| Gossip the age of each member's last beat along a few edges | News is up to three beats stale, which takes half of the margin before a wrong eviction. Not tried. |
| Always beat to a few watchers only, and ask everybody on suspicion | A cut link that is in use would be noticed from its echo, which load delays, and so 125 to 375 ms later. Not tried. |
| Beat to a few watchers only while nobody sends or doubts anything | Chosen. Under load, and in any trouble, the protocol is the old one. So is it always up to eight members. |

[membership.md](../docs/internals/membership.md#deciding-on-the-next-view) has the rules. Three details were not obvious:

- **The alert is a time that shrinks at each hop.** With a flag, members keep each other awake. With a flag that isn't passed on, a member never wakes if the link to it is the one that is cut.
- **On waking, an unwatched member counts as last heard two beats ago**, the earliest that its watchers could have let pass. So nobody need say whom they doubt, and a member that
  freezes together with all of its watchers is evicted on time too.
- **Beats at rest are not numbered.** Otherwise each short rest would look like a lost heartbeat to the others, and six of them like a lossy path.

## What failed

The first version rested with 16 and 32 nodes, but seldom with 64 on four cores. Being alert filled those cores, and each sign of that began a new alert of 500 ms.

| Version | 64 nodes, 3 s after all served |
| --- | --- |
| Any trouble begins a whole alert | 157,000 packets a second, as before. Another run came to rest after 9 s. |
| A late beat or echo only holds off the rest for three beats | Still alert after 10 s. The logs showed why: the nodes had the first symptom of starvation. |
| That symptom wakes nobody, and nor does a slow answer from storage renew the whole alert | 28,900, 29,000 and 24,600 |

A starved node now wakes the cluster once it is really sick, and hears the others for three beats before it may step out.

## Measured

Real processes with one worker each, on four cores of a busy machine, counted in a network namespace of their own for 4 s.

| Idle nodes | Packets a second for each node, before | After | Cores for all, before | After |
| --- | --- | --- | --- | --- |
| 8 | 418 | 415 to 420 | 0.30 | 0.21 to 0.24 |
| 64 | 2,450 | 380 to 450 | 3.9, of four | 2.1 to 3.1 |

Nothing changed for eight nodes, so that difference in cores is the machine's noise. With the machine at its busiest, a fourth run of 64 took 6 s to come to rest.

Failures are noticed as before. These are the milliseconds from a signal until another node logged the new view, among 16 nodes that had been idle for 3 s:

| | Before | After |
| --- | --- | --- |
| Frozen | 267, 228, 232, 251 | 231, 275, 241, 228 |
| Killed | 44, 54, 22 | 22, 24, 34 |

On a machine of 32 cores with no other work of its own, but short of them on its host, three more runs at `ce802660` gave these. By then `f172899f` had taken two searches of all pairs of members out of each beat. Its own gain was not measured.

| Idle nodes | Packets a second for each node | Percent of a core for each node |
| --- | --- | --- |
| 8 | 420, 423, 420 | 4.1, 4.3, 4.6 |
| 64 | 389, 389, 669 | 4.4, 4.7, 5.7 |

The third run's excess is about that of one alert. A machine so busy that beats are often 40 ms late keeps its cluster alert, as it must.

## What remains

- An idle node still takes 2 to 5% of a core, mostly in wake-ups: seven heartbeats and a question to storage for each beat, and several tasks that look for work every 50 ms.
  A heartbeat also lists every member, so a little of that still grows with the cluster.
- One idle node woke 280 times a second: 148 on its worker, 91 on the heartbeat thread, and 40 to fault in its heap, which took half a percent of a core. Since `90292ac4` those 40 ask for no page twice. That was not timed again.
- One query wakes the whole cluster, because each node tells every other of its horizon.

## An attack

By a model that wrote none of it, once, on a busy machine. Twenty real nodes rested for 5 s before each fault, and a commit was made on a victim beforehand. Each time that commit was then read on a survivor, no other node was evicted,
and all came back within a third of a second.

| Fault | Out of the view after |
| --- | --- |
| One frozen, or the oldest | 0.23 and 0.30 s |
| One frozen with all seven of its watchers | 0.30 s |
| Eight in a row killed, around the end of the ring | 0.09 s |

With twelve frozen, a survivor committed nothing. Cut links were not tried.
