# Leads about rows, foreign keys and their locks

With a repair taken out, the simulator fails:

| Repair | Planted bug | Caught by |
| --- | --- | --- |
| Moved keys | `shifted-row-taken-for-written`, `write-by-key-gives-up-a-moved-row`, `row-followed-before-its-timestamp` | `crates/sim/tests/moving_keys.rs` |
| Cascades beside updates | `moved-child-not-followed` | The same |
| Retaken keys | `key-retaken-under-a-snapshot`, `waiter-takes-a-new-row` | The same |
| Re-checks | `recheck-matches-afresh` | The same |
| Rows changed within migrations | `rule-21-tree-read-before-its-birth` | Random runs, as `seeds.rs` requires |
| Renames under waiters | `names-resolved-before-a-wait` | `crates/sim/tests/renames.rs` |
| Work behind a commit | `rule-5-session-stays`, `rule-5-fault-told-outside-a-block` | A story. Random runs caught both at seeds 1 and 21 when this was written. |

Ruled out by reading:

- `keys_before` scans with no snapshot. A row that moves behind it is written by a transaction that already keeps the new index.
- A freed unique value hid its old row from that index at repeatable read. That is [the retaken key](retaken-key-answers-for-the-old-row.md).

Ruled out by running both systems:

- `t IN (SELECT u FROM u)` over records of unlike types. Baton gives `42804`. It is PostgreSQL that accepts most of them, and calls the records unequal because their hashes differ.
  Baton accepts only fields that [compare by value](records-of-unlike-types.md), such as `integer` with `bigint`.

Ruled out by reading the test's schedule:

- `ALTER CONSTRAINT` is accepted while deferred checks are pending, where PostgreSQL says `55006`. The schedule inserts a child whose key is NULL. PostgreSQL queues a trigger for that,
  and Baton has nothing to check. With a check pending for the table, Baton gives `55006` too.

Reproduced and fixed:

- [`Spill::rekeyed` never clears](old-rekey-refuses-a-key-share.md).
- [In a cell that is full of lockers, a holder's own update gets `40P01`](full-cell-deadlocks-its-holders.md).
- [`REINDEX CONCURRENTLY` gives upserts `40P01`](rebuild-deadlocks-upserts.md).

Not attempted:

- `histories/k4-hot-row-crawls-between-nodes`, which is a wait and not a wrong answer.
