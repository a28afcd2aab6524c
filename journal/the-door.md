# Overload ends by itself

## The problem

On [the rig with full links](pace-by-congestion.md), 2,400 clients with deadlines of 1 s met a tripled load for 3 s. Each that gave up connected again at once. The rate was zero 7 s later, nodes were evicted 18 times, and the cluster never recovered. Three quarters of its packets went to clients, and each queued for 250 ms, so no log-in finished in time.

**The roofline.** The six nodes send 24,000 packets a second. With 128 under way on each, a transaction takes 5.6, which makes 4,300 a second. A log-in takes about 9. One that is given up unanswered still takes 3, which the kernel sends. So 4,000 clients that are kept outside, and try every second, take half of all packets.

## The design

Nothing is refused, since an error would narrow a promise. And nothing is bounded without a sign of overload, so that a crash's reconnections and its waiters meet no new limit on a healthy network.

| Sign | Bound | Code |
| --- | --- | --- |
| The node's pace is 5 ms or more, and its link still has a queue | 512 transactions under way for each worker | `sql/src/engine/turnstile.rs` |
| Eight of a worker's clients hang up within 3 s, and [it or the link is full](bugs/door-keeps-its-own-overload.md) | 128. Those who have used up 60% of the deserters' patience go last, until they are past 125% of it. | `engine/line.rs`, `engine/desertions.rs` |
| The same, or log-ins are given up | 32 log-ins at once, 4 on a full link, and 8 a second while transactions wait 250 ms to start. Three in four are the newest. | `pgwire/src/admission.rs`, on nodes and proxies |

- **A place lapses after 250 ms,** so lock waiters, open transactions and silent strangers hold up others for only so long. Only a transaction's first request waits, so a lock's holder never does.
- **A client that has hung up is probed.** One that has closed only its sending half still gets its answer. Any other resets the connection, and its request is never started. A proxy probes likewise, and so tells its node within a round trip and 70 ms, in place of a second.
- **Newest first suits only log-ins.** A served client with a backlog is at once the newest again, and would starve the rest.

## Each option

These are single runs, four side by side on a 32-core AMD EPYC. The *storm* is the one above. The *great storm* has 4,000 clients, and 9,000 a second for 3 s. Both then offer 1,450 a second, and must have caught up 15 s later.

| | The storm | The great storm's rate, 6 and 20 s after the surge |
| --- | --- | --- |
| Neither a pace nor a door | Stops for good | |
| 128 under way, oldest first, and 32 log-ins at once | | 100 and 200, with an eviction |
| The same with 64 under way, which lapse after 1 s | | 500 and 100 |
| 128 under way, and 4 log-ins at once | Holds, with a p99 of 117 ms | 1,300 and 2,000 |
| The design, but with 128 on any full link | Holds, with 282 ms, and with 150 through a proxy | 1,500 and 2,300 |
| **The design,** in a build with assertions | **Holds, also through a proxy** | **900 and 1,600, with an eviction** |
| With 8, 16 or 32 log-ins on a full link, and a later trickle | | 1,500 and 2,200; 1,600 and 1,200; 500 and 100 |
| With 256 under way and 16 log-ins | | 0 and 1,300, after 4,200 during the surge |
| With 256 that lapse after 1 s, and 2 log-ins | | 1,400 and 2,100 |

The bound on log-ins is what matters: in the simulator's storm, nothing is paid without it. Passing over the late gained little on the rig: 900 a second in place of 200, two seconds after the surge, and nothing that the simulator's story notices. The storm itself hardly needs the door, since a paced cluster carries 4,300 a second and few clients give up.

**A wrong guess:** that 128 under way would fill their packets. With 3,000 clients flat out, that bound made 4,350 a second where none made 6,100, though with a p99 of 1.0 s in place of 2.5. Where the cores were the limit, it made 10,300 to 11,200 in place of 14,700 to 15,600. So it now waits until clients give up, and a full link alone allows 512. That made 5,180 in the slower build, and costs the great storm some of its rate, since the link's queue is longer when it begins.

## What is left

**The great storm misses its limit.** The rate falls to 100 a second and comes back slowly, so 20 s after the surge some clients are still 22 s behind. Most clients give up within four seconds, and their attempts then take 14,000 packets a second. Through a proxy, with 128 on any full link, the rate fell to 1,000 for 8 s although the links had room, and a node was evicted. That was not traced.

A short queue in the kernel would drop their first packets at no cost, but cancels and operators' log-ins with them. [Trunks](trunks.md#the-great-storm) have since taken those packets off the nodes for a proxy's clients.

**A flood from idle outruns the door,** because the probes that show a queue stand in it. In the simulator, 1,700 clients that began within a second on unpaced links of 1,500 packets a second kept a log-in out for over 3 s. So did 1,200 whose payments took four round trips, on paced links.

TLS handshakes come before the line, since a cancel or a moving session can be told only after them. No storm with TLS has been run.
