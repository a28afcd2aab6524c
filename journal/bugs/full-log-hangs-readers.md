# A log that an outage had filled hung every statement of its node

**Found by.** Tests of block servers.

**Cases.** `block-servers/full-log-hangs-readers`

**How it showed.** With a slice out, commits after `txid_current()` went on until reads and log-ins hung.

**Cause.** A transaction that only took an ID was never paced, so its commit records carried the log past its bound. The commit pipeline, which also hands out snapshots, then waited for a trim.

**Fix.** A commit takes its transaction's first turn if no write has, and so gets `40001` at a full log. Outcome and scratch blocks may pass the bound, so the pipeline never waits for a trim.

**Test.** stories `block_servers::commits_that_only_take_an_id_are_refused_at_a_full_log_and_readers_go_on`.

**Cost.** Such commits are slowed down like other writers while the log is long.
