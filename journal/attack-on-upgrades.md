# An attack on upgrades, the second secret and the proxy's gaps

By a model that wrote none of their code.

## Finds

| Find | Cause | State |
| --- | --- | --- |
| A unique index of a generated column took a duplicate during an upgrade. | Writers waited only for indexes with expressions. A stale value does not collide with a right one. | Fixed: they wait for the column too. |
| A wrong plain index refused a write with `23505`. | The row's new entry was the one that the earlier release had left. | Fixed: such an entry stays until the rebuild. |
| [An errand that was not kept is reset](bugs/unkept-errand-is-reset.md), though it has committed. | Its reply is made from its requests. | Fixed |
| `tests/levels.rs` missed a change inside an alias, such as a listener's `Channels`. | It read only the alias's name. | Fixed |
| `Continuity` blamed a reset behind a transaction that had only locked rows. | Its commit leaves no row. | The checker was [mended](changed-tests.md). |

The first repair of the duplicate gave up waiting for a lock after 60 s, lest it deadlock with a waiting writer. Its own test then got a duplicate in, by `SELECT FOR UPDATE`.
So those who lock rows wait too, and the check never gives up on a lock. Both fixes have tests in `sessions/upgrade.rs`, which failed without them.

## What held

- **The secret, with `--memory 1MiB`.** Real processes: three each of mirrors, block servers and nodes, and one proxy. The three passes had 37 kills, under 18 psycopg clients
  in six shapes, with requests or replies of up to 1.5 MB. Of 7,214 payments, none was doubled, lost or misreported. 67 got `40001`. One was reset behind a committed reply
  of 1.5 MB, as the manual says. An idle listener kept its session, and all six storage servers then refused the old secret.
- **A payment that loses three nodes** gets its real reply, or `40001` and an end, unless it is an errand. That is now a test.
- **A unique index with an expression** refused 320 duplicates on two simulated nodes, beside four kinds of DDL. In three of those runs, the first node died while the table was still listed.
- **Earlier releases' folders and backups** pass their tests. A folder from before there were databases keeps `C` case in `baton`, and gains a `postgres` with `C.UTF-8`.
- **A release build** lacks the variable that plays the next release, and `cargo tree` shows no `simulation` feature in it.

## Leads

- No migration of a real earlier release's large table has been run under load.

Three others have been followed: [encodings by hand](levels.md), [a proxy that is replaced](rehearsing-upgrades.md) and [one that vanishes](vanished-proxies.md).
