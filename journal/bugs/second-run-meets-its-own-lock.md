# A second run met the locks of its own first run

**Found by:** tests of forwarded calls, for advisory locks. Rows' locks were then tried, whose cause is in 0.8.0 too.

**How it showed:** A payment began with `pg_try_advisory_xact_lock` of a key that nobody else used. Its node died while it was forwarded, the proxy ran it again, and it answered that another was paying. Likewise, `SKIP LOCKED` passed over the job that its own first run had taken, and `NOWAIT` failed.

**Cause:** A guest whose origin has died can't commit, but it kept its locks for up to 250 ms more. Nothing made a second run wait for that.

**Fix:** Before anybody calls a dead node's ID aborted, each home is asked to finish that node's errands. It now also aborts those that are not committing, which voids their locks with no wait for the guest. One that takes its ID later is aborted at once.

An advisory lock that is taken before the first write has an ID of its own. So a guest takes none, as in 0.8.0.

**Test:** proxied `hot_rows::a_second_run_finds_no_row_lock_of_the_first`, with the planted `errand-of-the-dead-keeps-its-locks`, and `a_second_run_finds_no_advisory_lock_of_the_first`. Sessions `unforwarded::advisory_locks_stay_with_the_session`.

**Cost:** Transactions with advisory locks stay on their own nodes.
