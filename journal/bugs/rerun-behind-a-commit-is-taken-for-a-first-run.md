# What follows a commit is run again as if for the first time

**Found by.** Tests of the clients.

**Cases.** `drivers/setval-behind-a-commit-runs-twice`, `drivers/cancel-behind-a-commit-is-lost`, `drivers/idle-time-times-out-a-rerun`

**How it showed.** A `setval` that was pipelined behind a commit ran on two nodes, so its sequence repeated. A cancel of a statement in that place was lost. And a statement that asyncpg ran
some seconds after preparing it timed out at once when it was run again.

**Cause.** The new node noted which requests had been tried, and the cancel, only if the commit in doubt had failed. The proxy counted a pause within an exchange as waiting.

**Fix.** Both are carried whatever became of the commit. The wait counts from the first request that is unanswered.

**Test.** `crates/proxy/tests/proxied/exchanges.rs`: `what_follows_a_commit_whose_reply_was_lost_is_still_a_rerun` and `a_pause_within_an_exchange_is_not_taken_off_a_reruns_timeout`.

**Cost.** None.
