# Reading `pg_locks` beside millions of advisory locks evicted the reader's node

**Found by.** Testing

**Cases.** `guards/pg-locks-evicts-node`

**How it showed.** A role took 1.5 million advisory locks. A monitor's query then held its worker for seconds. By reading, 5 million made an answer between nodes too long to send, which aborts.

**Cause.** Nothing limited those locks, and the view's rows were made in one turn.

**Fix.** A session may hold 100,000, and past a few hundred each needs room in memory. The view yields, notices a cancel and checks for room as it goes. A node whose
answer to another would not fit in a frame sends an error, and the asker gets `54000`.

**Test.** `tests/cli/long_jobs.rs`: `a_session_may_hold_many_advisory_locks_but_not_any_number`. `crates/sql/src/engine/peers.rs`:
`an_answer_that_no_frame_could_hold_becomes_a_failure`.

**Cost.** An answer for a system view is encoded twice.
