# A stopping proxy refuses a reset that its driver prepares first

**Found by:** the tester of `repairs`.

**Cases:** `repairs/flushed-reset-fails-at-a-stop`

**How it showed:** An asyncpg pool cleared its tenant by `set_config` with a parameter. While the proxy stopped, a call whose payment had committed failed with a closed connection.

**Cause:** Since [the fix for pipelines](pipeline-passes-for-a-reset.md), the proxy waited for the exchange's `Sync`. That driver sends `Parse`, `Describe` and `Flush`, and waits for their replies.

**Fix:** An exchange that has only prepared resets by its first `Flush` is passed on whole. One that binds a reset prepared in an earlier exchange is still refused, since the proxy doesn't know its text.

**Test:** `a_stopping_proxy_passes_on_a_reset_that_is_prepared_first` in `crates/proxy/tests/proxied/resets.rs`. `a_stopping_proxy_passes_on_a_reset_that_was_prepared_long_before` is expected to fail.
