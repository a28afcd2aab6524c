# Trees that trust no parent

## The problem

An inner block is read by every node and changed by few. Under ordinary block locks, each split would
call in every node's copy of the parent, and a dead node that held a root would stop every reader.
A crash may also come between any two log records, and replay is physical, so no structure may depend
on a second record being written.

## Decisions

| Question | Chosen | Set aside | Why |
| --- | --- | --- | --- |
| How is a stale path caught? | Both fences, the tree and the level in every node | Lehman and Yao's high key alone | With only a high key a block can't be reused while any node may have a stale pointer to it, which here is for ever. |
| How do empty leaves go? | Merge two siblings in one record with their parent | PostgreSQL's half-dead state in two steps | The log has atomic records over several blocks, so there is no middle state to recover. The same code merges sparse leaves and inner nodes. |
| Is a small tree's root a leaf? | Never | Yes, saving a block | A writer can't know which lock to ask for until it has read the root, so the hottest small tables would pay two transfers. |
| Where do big values go? | Pieces in a side tree | Chains of raw blocks | Values are opaque, so neither a drop nor the checker could find a chain. Pieces also get read-ahead and numbers that are never reused. |
| Whose is a reserve? | A member slot's, and any node may change it under its lock | A life's, handed back by recovery | Nothing has to happen at a crash for the blocks to stay usable. |
| Does a drop touch every block? | Yes | Free the leaves from their parents' entries | A leaf whose parent was never told would leak, and a late writer could split a freed leaf. |
| How does the checker get a consistent picture? | Check each block's own claims, and discard a finding if its version moved | Lock the trees, or walk a snapshot | Blocks have no snapshots, and a check must not stop the cluster. |

## Measured

How full leaves end up, with 8-byte keys and 50-byte values (`tests/trees/space.rs`). The ceiling is 93%,
since inserts leave a sixteenth free.

| Inserts | Full |
| --- | --- |
| Ascending | 92% |
| Sixteen interleaved ascending runs | at least 90% |
| Ascending, each up to four places out of order | at least 85% |
| Random | 63% |

A run is recognised from the heap, where the newest cells lie lowest, so it costs no bytes in the log.

## What failed

- Splitting exactly at the insertion point was not enough for a run slightly out of order: a straggler
  then split the full leaf again. Such a run is now cut a sixteenth from the end.
- Formatting a new database in one record over 17 blocks livelocked: four new nodes took the blocks from
  each other for two simulated minutes. It is now a series of two-block steps that any node can take.
