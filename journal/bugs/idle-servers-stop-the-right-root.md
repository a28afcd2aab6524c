# Open: block servers that ran idle beside an older root stop the right one

**Found by:** the tester of the fixes to storage and the feed.

**Cases:** `idle-servers-stop-the-right-root`

**How it showed:** Two of three block servers ran for 7 s beside a root that had been put back by accident. No node ran. When the root was started on its latest directory, they exited and stopped it, and only a backup was left. With 0.9.0 they exit too.

**Cause:** A server saves its folder soon after it starts, and the older root records that. The right root's record of the folder is then behind, which is just how an older root looks. No block differs.

**Fix:** Open, and nothing was built. To count only batches of blocks against a root would undo [an earlier fix](older-root-outvotes-its-witness.md): recorded saves are all that a server with no writes knows of later commits. A server would have to count a save only if the root had confirmed a commit by then, but one that was down during some commits would then no longer witness them. So it must also store what it saw of the mirrors while it was idle, and excuse only a root that is ahead of that, unless it has freed a slice meanwhile.

**Test:** `servers_that_ran_idle_beside_the_older_root_serve_the_latest_one` is expected to fail.

**Cost:** None yet.
