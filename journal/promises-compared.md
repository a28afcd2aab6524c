# The promises, listed again

The tester of histories listed the promises of the brief and of the documents at d6201bc afresh, and compared them with the list that was made for 18f433c.
It then checked recorded histories of a program from `cargo build --release`: 32 runs, 269,619 transactions and 576 faults, with no lost commit and no
wrong row. Most data was on tmpfs, with simulated power losses. The machine was too busy to judge any wait: 49 passed 5 s, by up to 2.8 s, all beside DDL.

It found three faults of locks: [two victims](bugs/deadlock-has-two-victims.md), [a crowd on a big row](bugs/crowd-blocks-update-of-big-row.md) and
[the 393rd sharer](bugs/shared-advisory-lock-stops-at-390.md).

Beside the README's known issues, these were narrower at d6201bc than at 18f433c:

| Subject | What is narrower |
| --- | --- |
| Evictions | Idle sessions are closed, where they got `40001`. |
| Transaction IDs | They can recur after a rollback of the database. The next ID can name a later attempt, or another client's behind PgBouncer. |
| `40001` | Also for taking a key that the snapshot still shows, after a `TRUNCATE`, and for rewriting a table that has changed. |
| Deadlocks | A cycle through the later of several holders is found only when that holder's turn comes. |
| Hot rows | Other rows of their leaf can wait 16 ms. |
| Logs | At most 256 MiB, or a twelfth of the spare memory. It was 2 GiB or a quarter. |
| Overrides | A mirror that has not run in its set since 0.1.0 is refused. |
| Timeouts | `statement_timeout` starts anew at a commit. A stopped `setval` may take effect. |
| The proxy | It ends a session after 24 days. |
| Limits | 16 links of `CASCADE`, 8 MiB a definition, 100,000 advisory locks, 1 s to bind or plan, 390 sharers and not 400, 64 MiB of moved keys under savepoints, and 64 MiB for each of a node's threads. |
