# With skewed clocks, a later payment got an earlier time

**Found by:** a review of what others have met in like systems.

**Cases:** `elsewhere/later-payment-gets-an-earlier-time`.

**How it showed:** With one node's clock 50 ms behind, 200 deposits of 10 left a running balance of 1,000. Each locked its account, and added to the entry with the latest `clock_timestamp()`. A moved session's `now()` went back too.

**Cause:** SQL read each machine's own wall clock.

**Fix:** [One time for the cluster](../cluster-time.md), from level 3 on.

**Test:** `times.rs` in `crates/sql/tests/sessions`, `crates/proxy/tests/proxied` and `crates/sim/tests/stories`, and the simulator's workload `clocks`. The old code is the planted bug `rule-27-each-node-has-its-own-time`.

**Cost:** Eight bytes and two readings of the monotonic clock for each message between nodes, a question to each mirror four times a second, and one small change in a busy node's log every 20 ms.
