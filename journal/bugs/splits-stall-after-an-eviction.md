# Splits stalled one node after another, after an eviction on busy disks

**Found by:** the benchmark on sixteen machines, at `16077fc6`. It was seen once.

**Cases:** None.

**How it showed:** At 60,000 a second with a slot on all tables, a sound node was evicted for a lost link, and joined again at once. For the next 9 s the cluster made as little as 10,000 a second, and a client waited 14.9 s. Up to three other nodes and a mirror had each lost over two cores to their hosts.

**Cause:** Not proved. This is from each second's metrics, and from reading.

- The first waits were for splits. They came to one node after another, and held most of its sessions for a second or two. Waits for rows followed on all nodes, probably behind those sessions' locks.
- The three starved nodes had next to no waits for splits themselves.
- A whole node's splits wait together if its stock of free blocks has run out. `Space::refill` in `crates/tree/src/space.rs` then needs the one pool block, room from storage, and the pool block again. It starts over if another node has drawn meanwhile. The stock is at most a quarter of a list.
- The mirrors' disks went from about 60% busy to about 85% as the dead log's replay began. A second bout came after the replay, in a second in which two of them were at 63 and 99%, and wrote half as much or less. So slow storage is the likelier reason for a slow refill, but a starved master of the pool block would do the same.

That [slow nodes keep their buckets](../laggards.md#buckets) is not enough to explain it. The cluster made 60,000 beside the starved nodes before the eviction, and up to 79,000 after the stall. But the worst of them was spared only after over 12 s, with 200 sessions left until then. Its echoes were often late and not always, which [the lesser of two round trips](../laggards.md#who-is-slow) is slow to notice.

**Fix:** Open. First time the refill's steps, with slow disks and with a slow master. A node could reserve its room a batch ahead, or take its range before it asks storage, so that it is never overtaken. The replay could [rest](../full-caches.md#what-to-try).

**Test:** None, since the cause is not known well enough to stage it.
