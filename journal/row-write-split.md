# A row's write in three parts

**The problem.** One type, `Attempt`, had 22 fields and was implemented in six files. It mixed the rules about versions with large values and with queueing,
so none could be tested or replaced alone, and no node could decide a write for another node's transaction.

**The split** (93bb0c7):

| Part | Knows | Doesn't know |
| --- | --- | --- |
| `row/decision.rs` | A cell, a request, and a function that gives each transaction's standing | Leaves, nodes, transactions, time |
| `row/large.rs` | The values that it has fetched from overflow or stored there | Locks |
| `row/waiter/` | Gates, claims, urgency and leaders | Versions and values |

`row/visit.rs` calls them in turn. A visit's six kinds of wait became one outcome, whose contents only the waiter reads.

Table locks had saved and restored `queued_since`, because the end of a lock's holder cleared its connection's record of queues in the middle of the real transaction.
A holder's end now leaves that alone. That is the one change of behaviour: the leader of a queue stays one through a wait for a table.

**Left as it was.** The waiter's own rules, and `fit.rs`, which still needs the node to spill history.
