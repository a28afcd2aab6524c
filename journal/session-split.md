# Splitting the session

## Problem

`Conversation` had 22 fields and was implemented in 13 files. Nine of them, and four more in the transaction block, decided what a client heard after a failure.
Replies were taken back in two ways, of which only one undid anything ([the bug](bugs/failed-commit-hides-a-fetch.md)). A forwarded transaction faked a client, and
relied on that client's failing flush to decline a long reply ([the bug](bugs/long-errand-reply-kills-its-home.md)). The proxy, functions and short holds would each have added fields.

## Choice

| Type | Has | Knows nothing of |
| --- | --- | --- |
| `runner::Runner` | The transaction, savepoints, portals and cursors | The protocol, or who its `Caller` is |
| `environment::SessionState` | Settings and role, prepared statements, `currval` | This node. `Local` and the connection have that part. |
| `session::replies::Replies` | What may be taken back, the exchange, the last commit | Sockets, storage and time |

`Conversation` keeps three fields, and only dispatches. A client's `Link` and a `Guest` are the two callers. `COPY` starts as any statement does, and then asks its caller for the data.

| Question | Set aside | Chosen |
| --- | --- | --- |
| How results leave the runner | The caller pulls rows, and confirms before the statements that need it. But a savepoint, a rollback and a commit each confirm in their midst, so every caller would have had to know where. | The runner calls a trait. |
| Dispatch | `dyn`, which boxes a future for each row and each commit. | Generic, with two instances. |
| Borrowing | `&mut self`. A function is called from within an execution, while its statement's caller holds that borrow. | `&self`, with cells that are never borrowed across a wait. Clippy checks that. |

These were judged by reading, and only the chosen ones were built.

## The check

`session/replies/model.rs` drives the real machine with every exchange of up to four requests of nine kinds, from every state that earlier exchanges can leave. Each round trip, commit and
statement takes every outcome, and the session may end between any two requests. That makes 367,409 states, in under two seconds. The judge reads the replies as a client does, and compares
them with what really happened. Six flaws are planted in the model's session, one of them the bug above, and it notices each.

The model is a second copy of the order in which `Conversation` calls the machine, so it can't find a call that the real one leaves out. The tests of sessions and the simulator cover that.

One rule is new: an error between a stored commit and the reply that tells of it closes the connection. No path is known to raise such an error. The model injects one, so that a later path can't break the rule.

## Cost

None that could be measured. `baton bench` ran for 6 s with 100,000 accounts and 64 clients, with everything on two cores of a busy machine. Four runs of each, alternately:

| Transactions a second | 234857e | f7efcea |
| --- | --- | --- |
| 1 node, pipelines | 4,794 to 7,624 | 5,308 to 7,948 |
| 1 node, statement by statement | 2,707 to 3,331 | 2,925 to 4,563 |
| 3 nodes, pipelines | 3,446 to 4,186 | 3,483 to 4,761 |

The ranges overlap, so this shows no gain, and it could hide a loss of a tenth. The machine had no instruction counter, and a node did not run under callgrind.

## What functions and the proxy still need

- A statement's own state (`listing`, `missing_label`, `last_read`, `read_by_cursors`) is still in `Environment`, and `Runner::start_statement` restarts the timeout. A nested statement needs a frame
  for these, and `Environment` needs a way to reach its runner. Nothing enters the runner from a running statement yet.
- `SessionState` has no encoding yet, but for the settings and `Drawn` that errands carry.
- A session goes by `SqlError::cause`, and no longer by the SQLSTATE. `RAISE` must use `SqlError::raised`, or a user's `57P01` would pass for an eviction.
