# Where the pause goes

**Problem.** With 32 million locks, each part of a recovery that had been small became tens of milliseconds. The bench's phases
and a profile of the 250 ms after a kill showed which. Unless said otherwise, the figures are from one 8-core virtual machine:
3 nodes with 2 threads and 2 million locks each, 1,700 connections and 8,000 transactions a second. They are medians of 3 to 6 faults.

| What was seen | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A join stalled everyone | The newcomer learnt its whole share in one view, and the dead log was scanned again. | Buckets are handed over in steps (`0419aa6`), and logs are [followed](pass-one.md) (`c009c23`). | 237 ms | 102, then 29 ms |
| The remaster ended 36 ms after the fence | Reports were varints, and were hashed on arrival. | Reports are plain lists, searched as they are and tabulated later (`a08ccc3`). | 36 ms | 19 ms |
| All of that was on one worker | It wrote every report, while messages waited for the view. | A bucket adopts a view when it is next latched, so workers share the work (`2a2eadd`). | | not measured alone |
| Waits of about 230 ms, with or without a fault | The machines' default, TCP BBR, nearly stops a connection for 200 ms now and then. This is inferred from the length. | Reno (`4de03fd`). | | not measured alone |
| A stall of about 100 ms, 2 s after a kill on 16 nodes | Probably the sweep of dead holders, which visited two million entries in a few steps. | It is paced, and waits for the log's retirement (`a9ad95d`). | | not measured alone |
| A lock took 71 bytes, by calculation | Every entry had a set of holders and a view. | A sole holder is named by its life (`d5c501a`). | | 54 bytes |

Lazy adoption had a bug that the simulator's seeds missed and sixteen real nodes met at once: a life that saw a second view before
it had latched a bucket still held the report for its first.

## Lazy against full remastering

`768dd0e` has the alternative: an eviction has every bucket rebuilt, and no lock is asked for until all members have finished that
and the scan. It keeps the plain lists, so it is a full remaster at its best.

| Five kills each, at 6,000 a second | Locks touched, in the dead node's shares | The remaster ends | Survivor wait | Bystander wait |
| --- | --- | --- | --- | --- |
| Full, behind a freeze | 2.02 | 61 (66) ms | 135 (174) ms | 53 (65) ms |
| **Lazy** | 0.68 | 40 (53) ms | 96 (111) ms | 41 (52) ms |

Neither does anything before a crash, so they cost the same in steady throughput. The gap grows with the number of nodes.

On 16 nodes with 32 million locks and 20,000 transactions a second, on 32 cores, a draft of that commit made survivors wait 175 ms
(314 at worst, of 3 kills) and bystanders 101 ms. Lazy remastering takes 73 and 35 ms in [the same setting](measured-pauses.md), though
on another machine of the same kind.

## What is left

- **The backlog.** On 16 nodes recovery ends about 35 ms after a kill, and survivors wait twice that or more.
- **Detection is two thirds of the recovery.** The kernel frees the dead process's memory before it closes its sockets
  ([huge pages](huge-pages.md)). A second process that shares the address space would hide that, but every node would show twice in `ps`.
- **Checkpoints raise p99**, though their ages now differ by bucket so that writes come in no waves.

Putting off the background replay gained nothing while pass one took 40 ms. Once that was gone, tabulating and sweeping were a
quarter of the busiest worker's profile while the backlog drained, so all such chores now wait for 500 ms.
