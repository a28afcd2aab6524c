# The promises, listed again

A model listed the promises of the project's goals and of the documents at d6201bc afresh, and compared them with the list that was made for 18f433c.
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

## From d6201bc to 8c4817e

Another model read the documents' changes against the same list. The wording of the five original promises is unchanged, and the failed audit is stated more
plainly than before. These are narrower:

| Subject | What is narrower | Why |
| --- | --- | --- |
| Savepoints | A stopped `ROLLBACK TO`, `RELEASE`, `CLOSE` or `DEALLOCATE` loses its block, and a `ROLLBACK` then ends the session. A long undo can cause that with no fault. A refused `SAVEPOINT` loses its block too. | The cost of fixes for lost payments |
| `EXISTS`, `LATERAL` | `54000` if a volatile or locking `FROM` passes 64 MiB. | The cost of fixes for wrong answers |
| Deadlocks | A change of a table is the victim of the queue that it holds up. A cycle through a weak table lock takes 300 ms longer to find. | The cost of fixes |
| Queues | A queue's leader passes the queues of later rows. | The cost of shorter waits |
| `53200` | A statement that goes through a few thousand rows counts as large work. One that only waits no longer does. | The cost of a fix |
| Memory | Storage needs 138 MiB more under any limit. A replay may take a further quarter of the memory for copies. | The cost of fixes |
| Damage | A read of a block that is damaged on two waits for the third. | The cost of fixes |
| Upgrades | They can leave a generated value out of date, a check `NOT VALID`, or a unique index that gives `55000`. | Partly open |
| Sharers | The limit of 390 also holds for an advisory lock and a table's `SHARE` lock. | Open, and a known issue |
| Restores | `baton_outcome` can give `22023` for an ID from beyond the skip. | Open, and a known issue |
| Lost blocks | One of the catalog, or of Baton's own lists, can keep every node from serving. | [Open](bugs/lost-system-block-stops-every-node.md) |
| Backups | One fails if storage is out of reach as it starts. The page used to allow 30 s. | Only the page was changed: 18f433c also failed at once |

Of the first list's ten contradictions, five are settled: handshakes, HAProxy's check, the audit in the pauses' page, the README's 5 s and 0.9 s, and `/health` on a full disk.
Four were settled on one page and stood on another, where they have since been corrected:

- `storage.md` opens by saying that the cluster "resumes by itself", though two restarted mirrors wait for the third.
- Rule 23 has sequence ranges kept on each node, though a default sequence needs the oldest member.
- `sql.md` says "No ID is issued twice" with no exception.
- Guarantee 12 leaves the load generator's port out of what is not encrypted.

The last was "everything else goes on" beside greedy sessions, where `comparison.md` has a bystander waiting 10.7 s. That was about refusals, and `sql.md` now says so.
