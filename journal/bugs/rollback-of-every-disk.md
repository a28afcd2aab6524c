# A rollback of every disk, or an override, loses commits

**Found by:** reading the manual's [list of what no system can know](../../docs/guarantees.md#what-no-system-can-know).

**Cases:** none.

**How it shows:** If every disk that had a commit is put back while every node restarts, the database serves without it, and nothing notices. After `--sole-survivor`, `--accept-older` or `baton abandon`, the commits that only the missing disks had are gone.

**Why no system can prevent it:** Take a database that is stopped, and a snapshot of all its disks. In one story it starts again now. In the other it has run and committed in between, and the disks were then put back. No process has lived through both, so every process reads the same bytes and hears the same messages in both stories. It must serve in the first, and so serves in the second. A clock doesn't help, since a database may be stopped for any time.

The argument holds only while nothing has outlived the rollback. These witnesses are used:

| Who has seen more | What happens |
| --- | --- |
| A running node, or another replica | The older folder is refused or rebuilt. |
| A block server | [It stops the root](older-root-outvotes-its-witness.md). |
| An archive | It refuses the older database as a writer. It can't stop the database, which doesn't know of it. |
| A client or a consumer of the feed | It can't be heard, since any client could then stop the database. |

An override is the operator's word that the other disks are gone. What only they held exists nowhere, so it can't be served or listed. Lives are skipped, and every consumer of the feed gets an error.

Two copies can't hear of each other, so only chance [keeps their transaction IDs apart](copies-issue-the-same-ids.md).

**Test:** None can fail, since the first story is any cold start. `rollbacks.rs` and `slices/disputes.rs` in `crates/storage/tests/storage` have the witnesses.
