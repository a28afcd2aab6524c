# An attack on additions

The promise: an update is made as an [addition](additions.md) only where nobody could tell, and no fault loses, doubles or half-shows one.
A model that did not write the code read it, and aimed simulated clusters at its shortcuts. Expected answers follow PostgreSQL's rules, and were not recorded from it.

## Finds

All came from reading. The random load found none.

| Find | State |
| --- | --- |
| [A balance fell below its floor when its home died](bugs/posted-debit-rests-on-a-lost-credit.md) | Fixed |
| Two pipelines added to one row, and then each credited an account and debited the other's if it had the money. Both got `UPDATE 0`, which no order explains | Fixed: a condition ends the tail for earlier updates |
| [The same with rows that they insert](bugs/pipelines-miss-each-others-rows.md) | Fixed |
| [Deadlocks that PostgreSQL lacks](bugs/additions-deadlock.md) | Fixed |
| [`DO NOTHING` gives no `40001`](bugs/do-nothing-misses-an-addition.md) | Fixed |

## What held

- **Histories** (sessions `additions_in_faults`). Twelve clients on three nodes move money between three accounts near a `CHECK`, while three lives end.
  Every audit must find each balance equal to its entries, and every reply must agree with the end. At 073547c2, 59 seeds made 369,058 transfers
  and 3,542 rounds of folding, and 127 posted additions lost their holder.
- **Beside one committed and one open addition** (sessions `additions::meetings`): reads by key and by index, four forms of `FOR KEY SHARE`, `FOR SHARE`, `FOR UPDATE`,
  a delete, a change of key, an upsert, both kinds of index build, a new check, a change of type, a dropped column, an old snapshot, a cursor across the fold,
  and the end of every node's life followed by `VACUUM`.
- A domain, a statement's trigger, and a partial, computed or covering index each make the update take its lock.
- A second addition passes one who waits for the first, and a failed pipeline leaves no tail behind.

## Not tried

Real processes, frozen nodes, block servers, backup and restore, `baton check`, `TRUNCATE` and large values. Deferred posts were read, and had no trial of their own.

## Leads

- A holder that meets an error other than its eviction answers as if it had refused. If that post repeats one which a dead holder had stored, a conditional
  update then tests its condition on a row that has its own addition. It could answer `UPDATE 0` and commit the amount. It takes a death and a storage error at once. Since closed: after such an answer, the sender visits the leaf itself (transactions `nor_is_it_called_refused_when_the_next_holder_meets_an_error`).
- The sweeper and the vacuum don't fold. Additions that outlive their home stay pending until the row is next written.
