# Holding replies back

## Problem

Rule 17 forbids a reply that shows data before a storage round trip has vouched for the node. A payment is five
statements in one pipeline, and can afford one round trip.

## Options

| Option | Round trips for a payment | |
| --- | --- | --- |
| Confirm after each statement | 4 | Row locks would be held across three of them. |
| Confirm before each flush, and close the connection if that fails | 1 | Every eviction would turn a certain abort into an unknown outcome. |
| Confirm before each flush, and take the replies back if that fails | 1 | Chosen. |

## Choice

The session notes where in the output buffer the first unconfirmed reply stands, and the state of its transaction block
there. A commit confirms all that came before it. If a confirmation fails, the buffer is cut back to the note, the
statements prepared since are forgotten, and the client gets `40001` in that place, exactly as if that statement had failed
and the rest had been skipped. A statement whose effect on the session would outlast such a failure, such as `SAVEPOINT` or
`DEALLOCATE`, confirms first.

This is why the session, and not the protocol crate, decides when to flush.
