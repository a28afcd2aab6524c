# One client's cheap requests held its worker

**Found by.** Testing, and a lead.

**Cases.** `guards/sync-flood-starves-sessions`

**How it showed.** Beside a stream of `Sync` messages, a bystander waited for seconds. A text of 600 `RESET ALL` with 990 settings
got the node evicted.

**Cause.** A session gave up its turn only between rows, and these have none.

**Fix.** A session whose turn has lasted 2 ms yields before its next request or statement.

**Test.** cli `nodes::a_long_text_of_cheap_statements_gives_its_workers_other_sessions_their_turns`.

**Cost.** One reading of the clock for each request. Not measured.
