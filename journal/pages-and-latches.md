# How threads share a block

**Problem.** Workers read and change cached blocks, and the lock manager must take a block away at any
moment, from any thread, without waiting for a user. Splits need two blocks at once.

**Options.** These were reasoned through, not measured.

| Option | Why not, or why |
| --- | --- |
| Each thread is its own member, sharing nothing | No latches at all, but a hot block would pay a log flush to move between two threads of one process. |
| The bucket's mutex is the page latch | Neighbouring blocks share a bucket, so a split would lock one mutex twice. |
| A read-write latch on each frame | A message handler holds the bucket and wants the frame, while a splitter holds a frame and wants the bucket. It also makes a scan hold up a transfer. |
| **Shared, copy-on-write pages that a writer takes out of the frame** | One kind of mutex, never nested. A reader, a past image and a write in flight are each one more reference. |

**Cost.** A write takes the bucket's mutex twice, and copies 8 KiB if someone is reading the page.

**What failed.**

- *One timer for each order.* A writer may ask a block to linger, so that its commit can stamp it. The first version
  started one timer when another node asked for the block. A writer whose turn came later began a new stay that had no
  timer, and two nodes could each linger on the block that the other wanted. The threaded test hung once. Now every stay
  has a timer (`2aa8761`).
- *Gathering several blocks in any order.* `write_all` first retried whichever block was missing. In 38 of 4,000 simulated
  runs, rivals took each other's blocks for ever, or eviction dropped the ones already gathered. It now gathers in ascending
  order, doubles its stay after each failure, and reserves room once. The next 2,000 runs, from the same first seed, all made progress.
