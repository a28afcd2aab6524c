# A tail that is run again aborts a node that its session is to leave

**Found by.** Tests of the proxy.

**Cases.** `proxy/joining-node-aborts-the-others`, `proxy/drain-aborts-its-node`

**How it showed.** Under proxied transfers, some of whose debits found too little money, adding a node aborted both running nodes. A drained node aborted too.

**Cause.** The session had the queue of requests, and the connection had a second queue with their positions. The two were matched by length, and each question for the position
forgot those of the requests that had been taken. A session that is to move asks before every request. When its tail was then put back, there were more requests than positions.

**Fix.** There is one queue, `Requests`, in which each request carries its end. Putting requests back restores the position, and asking for it changes nothing.

**Test.** `crates/proxy/tests/proxied/moves.rs`: `a_tail_that_is_run_again_does_no_harm_to_a_leaving_node`.

**Cost.** Eight bytes for each waiting request, on direct connections too.
