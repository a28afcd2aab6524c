# A mirror that was vouched for made a majority with one that lagged

**Found by:** reading the rule for vouching, while asking whether [a cold start's cover](cold-start-waits-for-a-dead-mirror.md) lets an older folder vote. The fault is older than the cover.

**How it showed:** A node wrote blocks to mirrors a and c, and left. Nobody else had heard how far a had got, and a came back on a disk from before those writes. It voted while it was still copying them. Then a and the lagging b answered
a read, and a confirmed block was blank. It took a cut between a and b, or a restart of b or c. A trim of the writer's log usually gave a away, but if only a and b took the trim, 4 of 8 runs still went wrong.

**Cause:** a was vouched for if either it or its helper held what the former members had been told. That makes the majority of those two sound, but a's vote counts in the other majority as well.

**Fix:** A mirror votes without copying only if it holds those writes itself, or if both others are known to. Otherwise it first completes a pass from its helpers. It remembers what an absent mirror last reported. After a cold start, one helper's
cover speaks for the third mirror too once a decree has been decided since, provided that the third was not voting at the cover or had made its own. That keeps the first two free to die as soon as nodes have joined.

Copying first in every case would have been simpler, but would turn a long catch-up into an outage whenever another mirror dies during it.

**Test:** `crates/storage/tests/storage/vouched_folders.rs`: `a_folder_that_was_vouched_for_makes_no_majority_that_lacks_a_write`, which fails with the planted bug `mirrors-lean-on-one-helper`, the old rule. With ten seeds for each of its twelve
stories, none of 120 runs missed the write.

**Cost:** Storage waits for a catch-up if a mirror was down when a node left, and returns only after a second mirror has gone. It used to serve at once.
