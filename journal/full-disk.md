# A way out of a full disk

## Problem

Storage learned that its disk was full when a node wrote back a block that had long been in use. The caches then filled with blocks
that could not be stored, so reads failed. `DROP` was refused like any write, and would not have helped, since files don't shrink.

## Options

| Option | Verdict |
| --- | --- |
| Let `DROP` through, and punch holes in freed blocks | A freed block must keep its version. The drop would also dirty more blocks before it freed any. |
| Only a spare file, deleted when the disk fills | It would have to hold every node's unstored blocks, and nothing would say when writes may resume. |
| Reserve room before a block is used | **Chosen.** The refusal comes to the statement that needs the block, and the rest never notices. It costs a call to storage for each 8 MiB of growth, in the background. |

A small spare file, the ballast, remains for writes that have no statement to refuse. It was first a fixed 64 MiB. But the list of
writes grows to 128 MiB whatever the database does, and would have used it up, so the ballast also keeps what that list has yet to take.
