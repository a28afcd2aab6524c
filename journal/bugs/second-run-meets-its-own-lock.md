# A second run met the advisory lock of its own first run

**Found by:** a tester of forwarded calls, before any release.

**How it showed:** A payment began with `pg_try_advisory_xact_lock` of a key that nobody else used. Its node died while it was forwarded, the proxy ran it again, and it answered that another was paying.

**Cause:** Guests had just been allowed a transaction's advisory locks. A guest whose origin has died can't commit, but keeps its locks until its home has noticed, and nothing made a second run wait for that.

**Fix:** A guest takes no advisory lock, as in 0.8.0, so those end with their session's node. A blocking one is left out too, since it would defeat a later try. Having each resumed session wait for every home would lengthen the pause for all.

**Test:** proxied `hot_rows::a_second_run_finds_no_advisory_lock_of_the_first`, and sessions `unforwarded::advisory_locks_stay_with_the_session`.

**Cost:** Such transactions stay on their own nodes.
