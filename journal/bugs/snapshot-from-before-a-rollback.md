# A snapshot from before a rollback of the whole set was merged

**Found by:** testing.

**Cases:** `disks/snapshot-from-before-a-rollback-is-merged`

**How it showed:** Its witnesses unseated healthy mirrors, and its blocks were merged by version: undone transfers came back, and half of an
acknowledged one was gone.

**Cause:** Any folder's witnesses were believed, and a rebuild keeps what the folder has.

**Fix:** Within one history, two folders can't each have seen more of the other. A mirror now compares histories before it opens any connection
(`mirror/rivals.rs`). Rivals ignore each other, and the one that faces a voter, or both others, is `forked`. A mirror saves its witnesses within half
a second of a block write, so that a snapshot has them.
The first fix still let the others connect to that mirror meanwhile, and a rerun of the case showed them unseated by its list of seats. It now
refuses them too until it has compared. A node that started also took its seats for the latest, and found no majority. A client now passes over
such a mirror if any other answers.

**Test:** The two `a_snapshot_from_before_a_rollback` tests in `crates/storage/tests/storage/rollbacks.rs` failed without the fix.
The third there covers the refusal, with the planted bug `mirrors-copy-from-an-unjudged-folder`, and the fourth the client, with
`clients-believe-a-forked-mirror`.

**Cost:** Up to two more saves of the control record a second. A restarted mirror starts to copy up to 1 s later if another is frozen.

Witnesses were not enough: see [the second fix](later-snapshot-is-merged.md).
