# postgres.js reported payments whose commit had failed

**Found by.** Tests of the clients.

**Cases.** `tag-before-a-failed-commit`

**How it showed.** At serializable and outside a block, 115 and 119 of 2,000 inserts were reported as done, and were not stored. PostgreSQL 15 lost none.

**Cause.** postgres.js up to 3.4.7 takes a statement's tag for success. The commit comes at the `Sync` behind it, and when that failed the tag was sent all the same, ahead of the error.
PostgreSQL 15 does that too, but fails far fewer commits.

**Fix.** If that commit fails, the last statement's tag is taken back, as a simple query's always was. A full buffer no longer sends that tag while the next request has yet to arrive.
A client that puts a `Flush` or any other request before the `Sync` still gets it.

**Test.** pgwire `messages::a_commit_that_fails_at_sync_takes_back_the_last_rows_and_tag`.

**Cost.** Not measured. A deferred constraint's error now stands in place of the tag, where PostgreSQL sends both.
