# The search for an echo ends sound sessions

**Found by.** Tests of the proxy.

**Cases.** `proxy/large-request-in-pipeline-ends-session`, `proxy/rerun-of-large-request-ends-session`, `proxy/terminate-behind-pipeline-panics`

**How it showed.** A message of over 4 MiB behind a commit ended its session with `08P01`, and so did the rerun of over 4 MiB of requests.
A pipeline that ended in `Terminate` panicked its session, and its last request was not run.

**Cause.** A node reads ahead of its requests to find the proxy's echo. It gave up after twice the window. But a request that begins within the window may have any length,
and a resumption repeats all that was kept, which is up to four windows. The search also kept its place as an offset into the buffer, which the decoder had to lower for each message
that it took. It didn't for `Terminate`.

**Fix.** The search keeps its place as a position in the stream, so the decoder owes it nothing. Its bound follows from the proxy's two limits, which `baton-continuity` now has both,
and applies to where a request begins.

**Test.** `crates/proxy/tests/proxied/limits.rs`: `an_echo_is_found_behind_a_request_of_any_size`, `an_echo_is_found_behind_all_that_a_session_may_keep` and
`the_requests_before_a_goodbye_are_served`.

**Cost.** A node may read 16 MiB and one request ahead for a session, where it read 4 MiB.
