# What held storage back

## The problem

On 16 machines, with data seven times the caches, Baton made 3,500 a second with a p99 of 7 s, and filled neither storage's disk nor its link.
Larger caches showed two slumps, and uniform keys a p99 of 2.6 s. We suspected windows that were too shallow for a 3 ms round trip. That was mostly wrong.

## Method

Timers were put round every queue, in a build that was not kept. Four cores were full at 3,200 a second, and told nothing. 32 cores, with a relay that added 3 ms, made 13,400 and 17,000 and had no slump.
That left two questions for separate machines: which queue is full there, and does a disk that is slow to answer bring the faults back?

Those were 16 nodes and one storage server of 8 cores each, 2 to 3 ms apart, with 10 million accounts and Zipf 0.9. Machines lost up to four cores to their neighbours. The *slow disk* is a
preloaded library that adds 1 ms to each write, which gives about the 6,500 blocks a second of [an earlier day](placement.md#the-log-of-the-hub). **Each figure is one run**, so differences under a third prove nothing.
Runs with 1,000 or 3,000 connections used pgbench, and did not check the books. The old code is `234857e`, and single changes were switches in the new.

The roofline is the bare disk's: 49,000 writes a second from 8 threads and 79,000 from 32. The slow disk allows about 900 for each thread. A transaction needs about one write.

## The 3,500 a second

| Caches of 24 MiB, 1,000 connections | A second | p99 |
| --- | --- | --- |
| Old, quick disk | 17,200, and 9,400 while storage lost 1.7 cores | 0.14 and 0.5 s |
| **Old, slow disk** | **3,050 and 2,690** | **5.6 and 4.4 s** |
| New, with the next three switched off | 2,190 | 5.4 s |
| Only 8,192 pages in flight (`5a639b9`) | 3,680 | 4.0 s |
| Only inner blocks favoured (`99020d2`) | 2,550 | 5.6 s |
| Only 32 threads that place blocks (`b9db9ce`) | 7,940 | 1.0 s |
| All three | 5,920 | 1.6 s |
| And staging side by side (`89be103`) | 6,870 | 1.4 s |

Eight threads placed blocks, so the rate was eight over a write's latency, however idle the disk was. They were busy all the time, and a write took a second. The hub's cache filled with dirty victims, and its errands waited for room.
We don't know why writes were slow on the first day. Lost cores do it too.

The deep window gained nothing that we could measure, here or on one machine (1,130 and 1,030 against 1,070 and 930). A server that is the limit stops reading, and the queue only moves.
It is kept for block servers, whose writes will take up to 100 ms. Favouring inner blocks cut their fetches from 0.29 a transaction to 0.08, and left the rate alone.
Staging's parts took a batch from 9 ms to 5.5. Four slots of 128 blocks are now the limit, at about 14,000 a second on the slow disk, and they are part of the format.

With eight busy loops on storage's machine, every variant made 7,400 to 9,000. A read then waits 40 ms for one of its 32 threads to get a core. Asynchronous I/O should cure that, and take 6 µs a call in place of 28. It was not built: the tests
of failing disks intercept `pread` and `pwrite`, and would no longer see them.

## The slump after half a minute

There are two, with different causes.

**The hub's log.** On the slow disk, at 40,000 offered, the old code never trimmed that log. Writers slowed from 160 MiB, and the rate fell to 2,000 at 257 MB. Quicker writes alone did not help: the first trim came after 48 s.
Other nodes ask the hub to store the blocks that it holds, and nothing limits that, so its queue had up to 28,000 pages. Its own oldest blocks waited for room in that queue, though most were for other nodes to write.

Now a pressing log waits for no room, and all sweeps together keep 1,536 pages under way (`6e9bc23`). At 46,000 a second with 3,000 connections, the log stayed under 135 MB and no writer waited. With that change alone off, it reached 196 MB and was still growing.
The cost is that a busy hub's own sweeps can take 12 s, so its log stays near 128 MiB. A test of this in the simulator took five minutes, and was not kept. A directed one now stands: cache `a_pressing_log_is_trimmed_though_others_keep_its_nodes_queue_full`.

**Row locks.** With 9,000 connections and seconds of backlog at the hub, the rate can fall to 5,000 for good, with a short log and idle storage. The hub then asks 29,000 to 49,000 questions a second, and 5,000 sessions wait there.
The old code did this at 60,000 offered, and the new at 40,000. It is not storage's, and is not fixed here.

## Uniform keys, and the node that rejoined

At 60,000 offered, the p99 rose to 3.2 s for 13 s, with no log near its bound. One node had lost 3.6 cores, and its blocks took 35 ms where the others' took 14. Each connection has one transaction under way, so that node's clients fell behind.

The slump after a rejoin did not appear in one try, on the quick disk and with a node other than the hub. It is unexplained.
The background replay now slides a window of 1,024 blocks (`ec8c4e0`), where each master waited for a bucket or two at a time. **That has not been timed.**

## Many files

`examples/measure.rs` wrote at random to 1,024 files, on twelve machines. Each ran the old settings and one variant. In thousands of blocks a second:

| Variant | Old | New |
| --- | --- | --- |
| 32 threads | 8.7, 7.7, 10.0 | 7.7, 10.3, 12.8 |
| Syncs side by side | 9.7, 10.0, 7.4 | 14.1, 10.5, 14.8 |
| All files kept open | 7.7, 6.5, 10.5 | 10.8, 8.5, 6.7 |
| All three | 8.7, 10.4, 9.7 | 16.4, 20.7, 19.7 |

One file takes 24 to 35 either way. The cost is that appends beside such writes, flat out, took 2 to 3 ms at the median in place of 0.7, and 5 to 10 ms at p99 in place of 3.
One sync of one file would be quicker, but proves nothing of the others, and `syncfs` waits for other programs' data. Block servers should pack their blocks into few files.

## Second reads, scans and fresh blocks

- A second mirror is asked after a wait that one read in twenty outlasts (`48a4490`). With three mirrors on four cores, disk reads for each block fell from 1.20 to 1.02, in three pairs of runs. The rate did not change beyond its noise. A mirror's death can now cost a read 50 ms.
- After a scan of 2.3 times the cache, a hot table read none of its 6,233 blocks again, where it had read all (`7ba83a5`).
- A fresh block is answered without its zeros (`1c6d94e`). That has not been timed.

## What block servers should start from

```rust
struct SliceId(u16);        // An extent's number, modulo 4,096.
struct Generation(u32);
struct ServerId(u16);
struct Slice { generation: Generation, seats: ArrayVec<ServerId, 3> }
struct Map { number: u64, servers: Vec<(Address, Zone)>, slices: Box<[Slice]> }
enum BlockRequest {         // Each also names its view.
    Read(BlockId, Generation),
    Versions(Vec<(BlockId, Generation)>),
    Write(Vec<(Page, Generation)>, Frontier),
}
enum Refusal { OldGeneration(Generation), LacksSlice, NoPermitYet }   // For each page, and never `Answer::Blank`.
```

- `WriteQueue` does no I/O, so keep one for each server. Count a page's majority above the queues, and move `Session::write_window` and `room_to_write` into them. `Hedging` needs an estimate for each server too.
- Keep a write's purpose with it. The master's `Write` doesn't say whether a pressing log, eviction or a sweep wants it, so the holder can't put the urgent ones first.
- A full server admits waiting connections in no fixed order. Give them turns.
- Make staging a ring of several thousand blocks.
