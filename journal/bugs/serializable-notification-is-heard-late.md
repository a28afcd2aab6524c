# A serializable writer's notification is heard after a later commit's

**Found by:** a checker of recorded ledger histories, once in one run at 4e47db50, with seed 530917.

**Cases:** None.

**How it showed:** Two notifying transactions committed within 6 ms of each other. One was serializable, and the checker found no order that fits both its reads and what listeners heard. Every listener heard it second. No other check failed.

**Cause:** Since 6f1d7a24, a serializable writer got its timestamp and checked its reads, and was then heard at a second, later timestamp. A commit between the two could overwrite what it had read, and yet be heard first. It is in no release.

**Fix:** The second timestamp is gone, with its row. Every notifying commit gets its one timestamp under the lock that orders them, and is heard by that.

To keep [the lock short](serializable-report-holds-notifying-payments.md), the writer rehearses its check before it, and notes the version of each leaf in which nothing is newer than its snapshot or still open. Under the lock it looks those versions up in the cache, and reads only the rest.
To be heard at the first timestamp with no lock would be cheaper, but a later commit could then be durable first, and a backup could have it alone.

**Test:** transactions `notifications::a_certified_writer_is_never_heard_after_a_commit_that_it_has_not_seen` and `a_read_that_is_outdated_during_the_wait_to_notify_fails_the_commit`. The simulator's one timeline now takes in the order that listeners heard.

**Cost:** A writer that notifies, and has read more than its node's cache keeps, reads that part up to three times at its commit, the last time under the lock. A change to its reads while it waits for the lock gives `40001`.
