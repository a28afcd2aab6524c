# Frames and the PL/pgSQL interpreter

## Problem

Every ledger that was tried needs PL/pgSQL, and a payment as one call is how its users keep round trips out of a hot row's lock. The executor was re-entrant, but the session
assumed that one statement runs at a time.

A payment's body has about ten expressions and five statements, and a statement costs microseconds. So the statements are the critical path, and above all their round trips.
Loops only need to be about as quick as PostgreSQL's.

## Choices

Those set aside were judged by reading, and not built.

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Frames | A stack in the session. A call ends before its caller goes on. | Passing a parent frame through the executor, which every operator would have had to carry. |
| Form of a body | Flat instructions with jumps, run in a plain loop until one may wait | Walking the tree, which needs a boxed future for each block on each turn. |
| Bodies in plain SQL | The same instructions | A second runner, with its own plans and conversions. |
| Variables | Parameters, numbered by their slots. A formula reads the machine's own array. | A new kind of expression, which the planner would have had to learn in order to use an index. |
| Checking plans | Once in an *epoch*, which ends at a statement, DDL, a rollback, or a change of role or search path | On every use, which takes a lock and compares paths for `i + 1`. |
| `WHEN OTHERS` | Lets Baton's own `0A000` pass | Catching it, which would turn a missing feature into a different commit. |
| Footprints | Learnt from sampled runs | Analysing bodies, which can't follow triggers, or keys that pass through an array or a record. |

## What went wrong first

- **A procedure's `COMMIT`** told the client's link only before its first transaction ended. If that was a `ROLLBACK`, a proxy would have run the call again after later commits. Now the statement that
  polls the body makes every commit.
- **A loop's query** let go of its tables after its last batch was read, so its body could `TRUNCATE` them, which PostgreSQL refuses.
- **The right to change a setting** went by the session's role, and so a superuser lent it to a `SECURITY DEFINER` function of anybody's.
- **A deferred trigger's notices** came with the next statement.
- **Starting a statement for deferred triggers** noticed a cancel, and so hid rows that a held cursor had passed. They only need the settings applied and a new epoch.
