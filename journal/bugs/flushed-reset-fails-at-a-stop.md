# A stopping proxy refuses a reset that its driver prepares first

**Found by:** testing.

**Cases:** `repairs/flushed-reset-fails-at-a-stop`

**How it showed:** An asyncpg pool cleared its tenant by `set_config` with a parameter. While the proxy stopped, a call whose payment had committed failed with a closed connection.

**Cause:** Since [the fix for pipelines](pipeline-passes-for-a-reset.md), the proxy waited for the exchange's `Sync`. That driver sends `Parse`, `Describe` and `Flush`, and waits for their replies.

**Fix:** An exchange that has only prepared resets by its first `Flush` is passed on whole. A statement that was prepared in an earlier exchange is judged by its text in the state that the proxy keeps for a failover.

**Test:** `a_stopping_proxy_passes_on_a_reset_that_is_prepared_first` and the next two in `crates/proxy/tests/proxied/resets.rs`.

**Cost:** None. A session whose state has outgrown `--memory` still has such a statement refused.
