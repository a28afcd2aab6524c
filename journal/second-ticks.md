# A commit in one tick and one append

## The problem

On sixteen machines at 40,000 a second, a transaction of `bb4ed197` waited 37 ms for its commit and 11 for its snapshot, where a round trip took 6.5. With a mirror down it waited 69 and 20.
Timers showed that 82% of batches took their tick twice, [in a chain that kept itself going](bugs/second-ticks-never-end.md). Behind that stood four smaller waits:

- A reader's snapshot was handed out only once the commits of its batch, and all earlier ones, had their quorum.
- A tick needed the slowest of three mirrors, or else a second round trip to raise the lower of two.
- With a mirror down, it was nearly always that second round trip.
- A batch that had been closed still waited for its connection's pace.

**The roofline** is two round trips to the second-quickest mirror, and a sync. In the runs below, a tick's second answer came after 3.8 ms and an append's after 4.9, so that is 8.7 ms.

## The design

| Change | Why the rules hold |
| --- | --- |
| **One second tick.** When a batch is overtaken, all that are ticking become one. Its tick goes ahead of any new batch's. | A later tick is as good for rules 17 and 20. The batch keeps the oldest floor, and its new round tells the stale answers apart. |
| **Serving comes before the quorum.** A commit gets its timestamp as soon as its tick is in, and waits for its record in the state that a certified commit always had. | A reader that meets it knows its timestamp, and depends on its ticket (18). Any answered round vouches for replies (17). |
| **The next tick stands in for the third reading.** A mirror's answer to a later tick shows how far it has counted. No raise is sent while that answer is due. | That a mirror has counted past a value stays true, until its incarnation is superseded. |
| **A tick keeps the order if it can.** If its middle reading is not above the last tick, it takes a higher one. | Any reading that a majority stayed under will do, once a majority has counted past it. |
| **Floors.** A mirror that misses 32 ticks gets a floor far ahead, which the other two keep and name in their answers. | Every later tick hears from one of those two, and so uses no reading below the floor. One that restarts goes on from its ceiling, which is above its floors, and one that is rebuilt inherits them as its count. |
| **Spacing.** Ticks and appends leave evenly, four in a round trip, or two under a pace. Their connections keep no pace. | It only decides when. |

`commit/exhaustive.rs` checks the first two, and `crates/storage/tests/exhaustive` the floors, through a restart or a lost disk.

## On sixteen machines

A build of `3ea2afb2` with these changes read knobs from a file, and they changed under one load. Each figure is one stretch of some seconds. Machines lost up to 4 cores to their hosts, and one setting gave 44 and 62 ms in two rounds. So only the phases' own timers tell the settings apart.

| At 40,000 a second | p50, ms | A transaction's wait for its commit, and for ticks | The probe's round trip | Flat out |
| --- | --- | --- | --- | --- |
| Before, on another such cluster | 81 to 102 | 26 to 34, and 8 to 11 | 3.3 to 4.0 | 58,000 to 89,000 |
| After, over all settings | 42 to 62, and 48 in all | 11.6, and 2.9 | 4.0 | 100,000 to 131,000 |
| After, just before a mirror's kill | 43 | 10.8, and 2.3 | 3.5 | |
| That mirror down | 47 | 12.3, and 2.4 | 3.1 | |
| That mirror catching up | 45 | 12.5, and 2.6 | 3.8 | |

A node took a second tick for one batch in some thousands with two ticks out, and for one in 200 to 400 with four.

| Each change by itself | With it | Without |
| --- | --- | --- |
| The next tick's readings: a tick's time past its second answer | 1.0 to 1.1 ms | 2.0 |
| The same: raises for each tick | 0.04 | 0.84 |
| Floors, with a mirror down: a tick's time past its second answer | 0.1 ms | 2.0, though the next tick's readings were used |
| Serving before the quorum: what a snapshot beside a commit is spared | 2 ms at 40,000, and 6 flat out | |

The one second tick and the unpaced connections had no knob. They are the rest of the gain, and the former must be most of it: unpacing alone had changed a p50 of 87 to 84.

The settings that were kept then ran in one program with the release's other changes for speed. Its p50 at 40,000 a second was 38 ms, beside the skeleton's 25. In its stretch with a mirror down the p50 was 31 ms, against 32 with all three.

## On one machine

Four nodes were 21 ms from their mirrors, on crowded cores. In two pairs of runs, a mirror's kill took a commit from 62 and 63 ms to 71 and 79 before, and from 61 and 60 to 66 and 62 after. At 9 ms, a commit took 24 ms after six spells of late packets.

## What was tried and left out

**Unpaced questions for the quorum.** They cut a commit's wait for its quorum from 2.0 to 0.5 ms at 40,000 a second, and from 6 to 2 flat out. The rate flat out rose in one pair, from 119,000 to 131,000, and fell in the other, from 126,000 to 120,000.
But each question takes its link's other messages along, so half of the links lose their pace. Five nodes that could each send 1,200 packets a second then made 513 payments a second, against 804 with paced questions and 839 before. So the questions keep the pace.

**Asking every member,** with paced questions, cut that wait to 0.3 to 0.6 ms at 40,000, but only to 5.1 flat out. It costs a packet for each member where links are quiet.

**More calls in a round trip.** With four ticks out in place of two, a batch waited 0.4 ms less to be taken, and its tick took 0.7 longer. Mirrors sent 24,000 packets a second in place of 20,000. So a node that keeps a pace has two out.
On the links of 1,200 packets, the same load at 500 a second had a p50 of 134 ms where it had about 100. So calls are also no closer than the pace less 2 ms.
With that, two pairs of runs had p50s of 104 and 124 ms, against 118 and 117 before. Flat out they made 838 and 812, against 852 and 869, so such links lose 2 to 7%.

**Spare timestamps,** for an overtaken batch to use, were not built. Too few are overtaken.

**The quorum beside the append** is not allowed. A stored record is a commit (rule 19), so a minority would commit, though it told nobody. The questions could go out when a pipeline arrives, which guarantee 6 allows. But commits are recorded in order, so one that had fetched no block would still hold up its batch.

**The raise beside the append** would help only commits, and recovery would have to raise the clock past each dead log. Floors need neither.

**A leader among the clocks** follows from giving two mirrors floors. A tick would need that one and either other, which saves perhaps 1 ms more. But each stall of that mirror would stop all commits, until a timeout deposed it.

## What stands in the way

A commit takes 15 ms at 40,000 a second, against the roofline's 8.7:

| | ms |
| --- | --- |
| Until its batch is taken | 1.6 |
| The tick, of which 1.0 is past the second answer | 4.8 |
| The quorum, past the tick | 2.1 |
| Recording and stamping | Under 0.1 |
| Until its append is sent | 1.6 |
| The append, of which 1.1 is more than a tick's second answer | 4.9 |

Each of the three waits that remain saves packets, and packets are what these machines lack. The mirrors' disks add about 1 ms, checkpoints and all. Ticks and appends already have connections and threads of their own there.
