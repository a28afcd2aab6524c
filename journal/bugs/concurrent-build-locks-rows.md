# A concurrent build made free rows look locked

**Found by.** Testing

**Cases.** `races/concurrent-build-locks-rows`

**How it showed.** During `CREATE INDEX CONCURRENTLY`, a lone client's `FOR UPDATE NOWAIT` got `55P03`, and `SKIP LOCKED` passed over free jobs.

**Cause.** The build locks each batch of rows, so that none changes while it gets its entry, and did so `FOR SHARE`.

**Fix.** It uses a lock mode of its own. `NOWAIT` and `SKIP LOCKED` lock a row beside it, and a change of that row waits for the batch as before.

**Test.** `crates/sql/tests/sessions/index_builds.rs`: `a_concurrent_build_makes_no_free_row_look_locked_and_still_holds_up_its_change`.

**Cost.** A cell's lockers have one more mode, which earlier programs don't know. They can't open this release's folders anyway.
