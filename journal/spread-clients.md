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

## Separate machines

The questions that one machine can't answer: do the root and a node keep up with 300 servers' check-ins and connections across a real network, and what does the death of one, or of a zone, cost a client there?
