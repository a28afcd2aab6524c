# A snapshot from before a rollback was still merged, and misled a node that started beside it

**Found by:** tests of the operator's tools, and the [first fix](snapshot-from-before-a-rollback.md)'s own list of what it left open.

**Cases:** `later-snapshot-is-merged-after-abandon`, `later-snapshot-unseats-a-mirror`

**How it showed:** Undone transfers came back, half of an acknowledged one was gone, and `baton check` found nothing. It took a rollback of the whole set,
a mirror that later started on a snapshot from before it, and one of these: an `abandon` in between, both other mirrors rebuilt, one rebuilt and the
other paused, or two snapshots under a second apart. A node that reached only that mirror at its start never found a majority.

**Cause:** The only evidence of a fork was what two folders had seen of each other. A rebuild or an epoch voids that, and it is saved late. The node took
the forked mirror's incarnations for the latest.

**Fix:** Three mirrors that all restart note how far they had got together, as an epoch does (`restarts.rs`). Every folder saves these notes before it
copies anything, so they outlast rebuilds. A folder that has passed a note that it doesn't know is a rival. So is one that is older than all 32 notes, or than the upgrade from 0.2.0, which made none.
A client that finds only a mirror that may be forked takes nothing from it but addresses.
Dropping a doubted folder's data would have destroyed the only copy of a history, and made each rebuild a full copy.

**Test:** The last six in `crates/storage/tests/storage/rollbacks.rs`, and the last in `siblings.rs`. All were seen to fail without their part of the fix, but
the one with `abandon`, which fails with the
planted bug `mirrors-forget-where-they-restarted`.

**Cost:** One more save at a mirror's start, and a few KiB more in the control record, whose format 4 has a new field. A harmless snapshot from before the
last 32 restarts of the whole set, or from before the upgrade, needs an empty folder.
