# Leads about rows, foreign keys and their locks

`crates/sim/tests/moving_keys.rs` fails at seed 0 with any of three repairs taken out: the shifted rows, the write by key, and following a moved child.
Its 40 seeds do not notice [the second waiter](waiter-loses-a-moved-row.md), which only that bug's own test shows.

Ruled out by reading:

- `keys_before` scans with no snapshot. A row that moves behind it is written by a transaction that already keeps the new index.
- A freed unique value hid its old row from that index at repeatable read. That is [the retaken key](retaken-key-answers-for-the-old-row.md).

Ruled out by running both systems:

- `t IN (SELECT u FROM u)` over records of unlike types. Baton gives `42804`. It is PostgreSQL that accepts most of them, and calls the records unequal because their hashes differ.
  Baton accepts only fields that [compare by value](records-of-unlike-types.md), such as `integer` with `bigint`.

Reproduced and fixed:

- [`Spill::rekeyed` never clears](old-rekey-refuses-a-key-share.md).
- [In a cell that is full of lockers, a holder's own update gets `40P01`](full-cell-deadlocks-its-holders.md).

Not attempted:

- `histories/k4-hot-row-crawls-between-nodes`, which is a wait and not a wrong answer.
- `REINDEX CONCURRENTLY` can give upserts `40P01`, since they claim an index and its twin in opposite orders.
