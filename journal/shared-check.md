# A check that all nodes share

`baton check` ran as one task on one node, and read each inner block's children one at a time. It took 191 s for 4.1 GB, or 26 hours at 2 TB.
It also read the free lists from the start whenever the pool changed, and a test showed that it then never ends.

The roofline is the nodes' links. Sixteen at 300 MB/s read 2 TB in 7 minutes, and the check reads each block three times.

## Decisions

- **Pieces.** No block's check depends on another's, so ranges of addresses go to all members. Indexes were already compared by digests, which add
  up, so ranges of keys can go too, at the leader's snapshot. A walk down each tree would save the parent's read, but needs a map of the visited blocks across nodes. It was not built.
- **The free lists** are a stack, so a trunk is as it was while the one above it is unchanged. Only the first reads can be overtaken. A bitmap replaces a map of every free block.
- **Pacing.** The first version ran four pieces on every node regardless, which was wrong: see below. A node whose clients are committing now gives a quarter of their workers' time.

## Measured

Storage and three nodes of one worker shared four cores of a very busy machine. Each figure is one run, so trust only large ratios. Sharing and read-ahead were not timed apart.

| | At `97b7d26` | Shared | Shared and paced |
| --- | --- | --- | --- |
| 598 MiB of wide rows, whose cold scan takes 3.3 to 3.9 s | 20.1 s | 4.3 s | 5.2 s |
| 1.22 GiB of generated data, idle | 45.6 s | 19.5 s and 11.8 s | 21.6 s |
| Each second's p99 of 500 locking payments and other transactions a second, beside the check | Not run | Up to 5.9 s | Mostly 20 to 180 ms, and up to 1.1 s in its first three seconds |

The second before the paced check began had a p99 of 770 ms already. Beside that load the paced check had done 32% of the trees after 10 s.
The unpaced one also ended as sound through a kill of one node, with correct books.

## One read of each block, not two

A parent read all of its children, and each leaf its right sibling, which in a grown index lies anywhere. Now a child finds its own entry in the parent that it needs for its descent anyway, and counts it against that version of the parent.
Only parents with an uncounted entry have their children read. A sibling is read only if the parent doesn't make the same claim. A test with scattered leaves requires under 1.25 reads a block. [The timings at size](two-terabytes.md) all have this change, so its own gain is counted and not timed.

## Drops

A drop freed all parents of leaves first, remembered 2^20 of their children, and fetched eight ahead. So past 8 GB, or after a crash, it waited for each leaf in turn. Leaves now follow their own parent, 64 ahead. The stump already held both positions,
so its format is unchanged. A drop is still one task on one node: sharing it needs a position for each part, and freed blocks need only come faster than they are used.

## Left

- The check does not drop its blocks behind it, so it displaces a node's cache.
- Storage reads its blocks back one range after another, and stale generated values are looked for by one task.
