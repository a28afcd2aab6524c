# A pool lent out a session whose `DISCARD ALL` had failed

**Found by.** Testing.

**Cases.** `clients/pool-reset-lost-at-eviction`

**How it showed.** PgBouncer's next client had the last one's role and `search_path`, and wrote into the other tenant's schema.

**Cause.** PgBouncer ignores the answer to `DISCARD ALL`. An eviction or a timeout failed it, and a later error in its pipeline
rolled it back.

**Fix.** `DISCARD ALL` commits at once, and the session closes if it fails outside a block. `VACUUM` and the concurrent index
statements commit at once too.

**Test.** sql `lives::a_session_whose_discard_all_fails_is_closed` and
`endings::a_statement_that_stands_alone_outlasts_a_later_error_in_its_pipeline`.

**Cost.** None.
