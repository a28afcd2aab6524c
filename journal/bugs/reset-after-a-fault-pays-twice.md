# A fault's error behind a commit made applications pay twice

**Found by.** Testing.

**Cases.** `clients/asyncpg-pool-pays-twice`, `clients/retryable-error-behind-a-commit`

**How it showed.** A node was frozen for a second. A payment committed, and then the pool's reset, or a read behind the `COMMIT`,
got `40001`. The driver raised that for the whole call, and the application paid again.

**Cause.** A session outlived its node's eviction, and reported it as `40001` to whatever came next. Drivers expect a fault to
close the connection.

**Fix.** A session ends with its node's life (`sql/src/session/parting.rs`). It says `57P01` only inside a block with no commit
unanswered, and otherwise just closes. Keeping sessions would need a list of harmless statements, and two rounds of tests found six shapes
in an hour.

**Test.** sql `lives::a_session_outside_a_block_ends_with_its_life_and_without_a_word` and
`a_fault_behind_a_commit_is_not_told_as_an_error`, and the story
`sessions::an_evicted_node_closes_its_sessions_and_says_why_only_in_an_open_block`.

**Cost.** All of an evicted node's clients reconnect, idle ones too, and those outside a block must look an outcome up where they
used to get `40001`. Not measured.
