# The proxy takes a slow client for a lost node, and a lost client for a slow one

**Found by.** Tests of the proxy.

**Cases.** `proxy/rerun-after-a-hang-up`, `proxy/drain-resets-a-slow-reader`, `proxy/slow-reader-loses-its-transaction`

**How it showed.** An `INSERT` that no node had read was stored after its client had hung up. A client that was some MB behind was reset when its node left in good order.
Another got `40001` for pausing 12 s, with no fault.

**Cause.** Once the proxy had asked for a resumption, it gave a hang-up the grace that is meant for a half-closed connection. It took "nothing was read" for the end of a lost node's data, also when it had no room to read.
And a node waited only 10 s for an echo, which a proxy can't send before its client has read up to the note.

**Fix.** A hang-up ends the session at once while that is being resumed, or has requests that an earlier node had. A lost node's connection is read until it has nothing to give. An echo gets the time that a reply gets.

**Test.** `crates/proxy/tests/proxied/between.rs`: `nothing_runs_again_for_a_client_that_hangs_up_while_it_is_resumed`, `a_slow_reader_gets_all_that_a_node_sent_before_it_left` and `a_slow_reader_keeps_its_transaction`.

**Cost.** A commit that waits for a frozen proxy keeps its locks for 30 s, where it kept them for 10 s.
