# Open: lib/pq can pay twice behind any other proxy

**Found by.** Reading [the repair for lib/pq](orderly-close-makes-lib-pq-pay-twice.md).

**How it showed.** Behind the HAProxy file of 0.3.0, nine kills of a node made 27 calls pay twice, spread over all seven versions of lib/pq that were tried. Six more
paid, and returned the error that their retry had met.

PostgreSQL 15 does the same behind plain HAProxy. Six rounds of `kill -9` and a restart made 2 of 61,598 calls pay twice, and 34 pay and return an SQLSTATE.
One failover to a synchronous standby made 1 of 22,575 pay twice. Baton's next node is ready sooner, so more retries succeed.

**Cause.** lib/pq sends a statement outside a transaction block again whenever its connection ends in good order. A proxy turns the node's reset into such an end.

**Fix.** None. A dead node sends nothing, so all that it can do is send part of the reply before it commits. A mock server sent each of these and then closed, with and
without TLS:

| Sent first | 1.10.0, 1.10.7, 1.10.9, 1.11.2 | 1.12.1 | 1.12.3, and the unreleased code after it |
| --- | --- | --- | --- |
| Nothing, or just a header | Runs twice | Runs twice | Runs twice |
| A whole notice, parameter status, notification, row description, row, tag or error | Runs twice | Runs twice | Runs twice |
| Part of a message | Error | Error, and the pool keeps the dead connection | Runs twice |
| Half of a TLS record | Error, and the pool keeps the dead connection | The same | Runs twice |
| A message that is out of place | Error | Error | Error |

The last row fails the call even if the node lives. From 1.12.2 every read that meets the end leads to a retry, so no start of a successful reply can help. Part of a message would
protect only older versions, break the pools of some, and cost each commit a write and a wait for its acknowledgement. It was not shipped.

The next node could refuse the repeat only by its text and parameters, since lib/pq marks it in no way. The retry arrives before anyone knows of the death. So every such write would
need a cluster-wide lock on its text, and that text in its commit record, and a second payment that is meant would be refused too. That would slow every driver, and was not built.

So no server can prevent it. It gets the same bytes from a driver that repeats a statement as from an application that means to run it twice, and must serve the second.

The same kind of proof holds for an advisory lock that is void before its holder knows. A holder that is cut off sends what a dead one does, which is nothing, and no word can reach it. So a server must either keep a dead client's lock for ever, or take a living one's untold.

**Test.** `tests/clients/test_riding_through.py`: `test_lib_pq_pays_once_behind_a_proxy_that_hides_a_reset` is expected to fail.
