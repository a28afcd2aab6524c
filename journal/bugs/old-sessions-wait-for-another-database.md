# After a return to an older folder, a proxy's old sessions waited out their hold

**Found by:** the simulator's story of a proxy that outlives a return to an older folder.

**Cases:** None.

**How it showed:** New sessions were served, while each old one that sent a request waited 30 s for its reset.

**Cause:** There were three, and the first fix knew of one.

- After `--accept-older`, the folder counts as another database. Its nodes refuse an old ticket with `57P03`, since some other node may serve the right one, and the proxy kept trying.
- After a return that nobody notices, it is the same database, and new lives take the numbers of the lost ones. A session's promised ID then names a living life. If it lay above that life's IDs, the answer was that it is in the future. The resuming node took that for its own eviction, and the proxy tried again every 50 ms. A life's first ID is random, so that is a toss-up for each session.
- If no life of that number had been admitted again, the resuming node waited for one. This was only read.

506988c6 fixed the first, and cut the story's limit from 31 s to 10 s. Other changes then moved the seeds' luck, and the limit exposed the second, in a seed with no `--accept-older`. That was blamed on the fix, and both were undone.

**Fix:** The proxy resets a session that a node of another database has refused. A promised ID was issued before it was promised, so one that its life has not issued is lost, and settles as aborted. A session whose life storage has never admitted has nothing to release.

**A fourth cause** came when sessions began to keep their process IDs. A resumed session could get the very life and connection number of its lost forerunner, and then waited for its own end. Both stories failed for that. It now waits for no forerunner that has its own numbers, and only looks for a stored ending.

**Test:** `a_proxy_that_outlives_a_return_to_an_older_folder_confirms_only_what_is_stored` has its 10 s again, and failed in seed 1 with only the first fix. `no_session_waits_for_a_life_or_an_id_that_an_unnoticed_return_has_lost` tells the story on more seeds, and with two lost starts.

**Cost:** None.
