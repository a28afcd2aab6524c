# The root and the nodes of a spread database

[Another page](block-servers.md) is about the block server itself.

## The problem

A node had three servers, which it waited for without end. Now it has up to 300, in 800 teams, and some are always about to fail. The root must record all their batches, beside the logs that commits wait for.

## The roofline

At 60,000 transactions a second, the nodes read 174,000 blocks a second and write 96,000. With 300 servers hardly any two requests share a packet, so each costs its own system calls at both ends. The busiest node makes about a fifth of them.

## Choices

**One way to count answers.** A team is a fan of lanes like the root's, so rounds, reads and a backup's reads are the same code. A lane belongs to a server, and the teams share it.
A request names the number of its map, and a generation is such a number, so one number stands for a whole batch.

**A read asks two servers, not three.** The mirrors are all asked, since their requests share packets. Here that would be 522,000 requests a second in place of 348,000. The third is asked for the page once the read is late, which covers
either of the others being slow. A server that was passed over goes last until something comes from it, so a frozen one costs only the reads that were under way. A block's number picks who sends the page, so the three caches hold different pages.
All servers share one estimate of "late". One for each would get a three-hundredth of the samples.

**A team is given up by what its connections say.** A deadline alone was the first idea. But every client of a busy cluster meets an absent slice within seconds, so each would sit out the deadline in turn. Refusing at once after one deadline has passed is worse: slow disks would never get the time to
prove themselves again. So a request fails early only while too few servers are connected or willing. Deadlines are left for disks that hang.

**An outage is not damage.** The trees pass over a damaged free block, and salvage gives one up. So it has an error of its own, which chores treat like a full disk.

**Each team has a queue of writes, and they share a window** that is counted in pages. A queue whose team is out counts for nothing against the checkpoints' share, and makes no attempt until it has connections.

**Check-ins have two files of their own.** The control record would have been simplest, but its save is three syncs, and with 300 servers some 100 KB twice over. A change of view would always have found one under way. The journal would have needed a new kind of entry, and its trimming.
The files take one sync, at most every 4 ms.

**One folder of the root does not go on alone.** A permit needs only a majority of the mirrors to hold a write's frontier, so one may lack what a block depends on. Making permits wait for all three, and comparing every server's frontier with the
survivor's cut, was not built.

**Two folders do.** At first they were refused too, unless the operator vouched for them. The workload `filling-mirrors` then failed 12 seeds of 27, with two sound mirrors that could not go on. But one of the two has given each permit, and a block server's greeting
finds it out if it has lost anything since. So it is enough that all servers have greeted both.

**A plan, not a shared name,** lets machines write their folders apart. The generator's template is made by a running node, so two machines would not make the same one.

## What the simulator found

Seed 483 then stalled for 5 s. Its block servers had started before the mirrors could show them a map, and waited for a majority before they greeted. They now keep looking.
After that, 1,000 further seeds of the block stack and 100 of `filling-mirrors` passed. Before these two changes, 300 seeds of SQL had. The six planted bugs for these rules are each caught by a story.

Further seeds of SQL found three more. A block server refused to start if its table of versions was rolled back to before a freeing, since the rebuild only raised entries. It now drops the extents that have no place.
The other two were the simulated operator's. It moved a new mirror in the midst of a growth, which no set survives, and it named a drained server in `--replaces`.

## Separate machines

The questions that one machine can't answer: do the root and a node keep up with 300 servers' check-ins and connections across a real network, and what does the death of one, or of a zone, cost a client there?

`scripts/many-machines` ran 300 block servers, ten to each of 30 two-core virtual machines, with three copies of 20 million generated accounts (26 GiB). There were three mirrors of 4 cores, and four nodes of 8 cores with caches of 800 MiB,
at least 2 ms apart. Traffic went through tunnels that use the machines' own cores, and machines lost cores to their neighbours. It was commit `b7073f37`, without link-time optimization. **Each figure is one run.**

Each machine generated its ten folders in 4 to 7 s, and all was in sync 10 s after they began. These are the longest waits of 1,000 clients at 3,000 a second, in the three seconds round each fault:

| Fault | Longest wait |
| --- | --- |
| None | 118 to 265 ms, by the second |
| A block server is killed | 269 ms |
| One is frozen | 227 ms |
| A node is killed | 367 ms |
| A zone is killed: 100 block servers, a mirror and a node | 519 ms |

Nobody got an error. That run's books prove nothing, because it was wrongly told that the tables were as loaded. An earlier one with the same faults had correct books. It was offered 8,000 a second and made 7,800, with the block servers' machines full.
`baton check` found every checksum sound, and was stopped after 130 s, with 84% of the trees done.

| Cores that one process took | Idle | 3,000 a second | 7,800 |
| --- | --- | --- | --- |
| A block server | 0.02 | 0.05 | 0.075 |
| The same, with its share of the tunnel and the kernel | 0.06 | 0.115 | 0.14 |
| A mirror | 0.07 | 0.42 | 0.72 |
| A node, with 2,700 connections to block servers | 0.2 to 0.3 | 1.8 to 2.2 | 2.1 to 2.5 |

So the root keeps up, and a server's death is lost in the noise. But a lone packet costs far more here than [a request among many](block-server-pace.md). The slope from 3,000 to 7,800 would put a one-core server at 40% of its core at 60,000 a second, and the slope from
idle to 3,000 at over 100%. The first is from full machines, which batch better. If servers turn out to be the limit, the first thing to try is holding a team's writes for a few milliseconds, so that more share a packet. Fewer servers would do the same.
