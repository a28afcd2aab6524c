# An attack on the proxy

A model that wrote neither half listed what [the manual](../docs/proxy.md) promises, and wrote two checkers, in `crates/proxy/tests/proxied`.

| Promise | Check |
| --- | --- |
| No commit is doubled, lost, stored in part or called a failure | `history`: 12 clients send 17 shapes of payment, with no unique key and no retry. Each try is compared with the books. |
| A commit gets its real reply | Its tags and notices are those of a direct connection, and the ID that it returns is the stored one. |
| Only the listed cases get `40001` or a reset | Each shape says what it may get. A pipeline or a lone statement gets neither. |
| An ID that the client has seen keeps its true outcome | `baton_outcome` is compared with the books. |
| State outlasts the node | `history` reads the role, a setting and `lastval()` after half its payments. `twins` moves a session between the queries of each dialogue. |
| Tickets, rights and limits | `crates/pgwire/tests/protocol/proxies.rs` |

The faults are kills, power cuts, freezes, cuts from everything or only from the proxy, reset connections, drains, two deaths within 80 ms, the death of
all nodes, and the proxy's own. Most come after the victim's replies, or those of storage or a peer to it, have been held for up to 60 ms.

## Finds

All came from reading the code and aiming at it. The random histories found none.

1. **Half a block was stored.** A `BEGIN` in a request that the proxy had not kept got `40001` and left the session idle, so the statements that the
   client had sent behind it each committed. It takes a request of over 8 MiB, a full `--memory` or three deaths, and a client that sends past a `Sync`.
   - The first fix reset a client that had sent on before the error. It failed its test: a node answers a gap while the client is still sending the
     request, so the order of events says nothing of what the client has read.
   - Ending every such session would take `40001` from each large `INSERT`.
   - So an error now stands in only for what could fail anyway, which the proxy tells by a request's first word or its parameters. Others [end the session](proxy.md#gaps-that-were-closed).
2. **`ROLLBACK AND CHAIN` lost `SERIALIZABLE` and `READ ONLY`** if its block had lost its node. That is one way to retry after `40001`. The mark now has the modes.
3. **A recorded log-in was as good as the password,** since the nonce was the hash of a seed in the startup packet. This was read, and not run. It took a
   link from a proxy to a node without TLS, or a false node. A direct client's nonce was random, and safe. Now a node picks the nonce and seals it for the
   proxy's key, which is proved only if the log-in must go on elsewhere. A proof at every log-in would have cost a signature and a round trip.
4. **`setval` ran twice** if it was in any but the first unanswered exchange. And in a drain it got `40001` though no node had begun it. The proxy now keeps the
   position up to which requests may have run. Signals to sessions follow the same rule.

## What held

Before the fixes and without posted additions, 180 seeds made 1,440 faults under 651,824 tries, with no wrong outcome, reply or state. Of those, 109 got
`40001` and 935 a reset, all as the manual allows. With posted additions, so did 150 more seeds (553,730 tries), and after the fixes 120 more (436,949).
The checker notices three planted bugs. It doesn't count how many of its payments went as errands or additions.

## Leads

- A new password voids tickets, so a later *planned* move, such as to a node that has joined, ends a session that PostgreSQL would keep.
- An old ticket can be resumed more than once by its key's holder, so only a new password or `NOLOGIN` surely shuts that holder out.
- Anyone who reaches a node's SQL port can watch the members' addresses, without logging in.
- A rerun pipeline takes the whole time that it has waited off each statement's timeout.
- Not tried: a full disk, and `history` on real processes.
