# An attack on short holds and the session

A model that wrote none of it read [short holds](short-holds.md), [the split session](session-split.md) and [the TLS handshakes](tls-handshakes.md), at `15c69f7`,
and then recorded replies against what the docs promise. It found no loss and no wrong answer.

## What was found

- [A rollback waited for tags that were never sent, and on an old clock](bugs/rollback-waits-for-tags-never-sent.md). It is fixed.
- **Guarantee 3 said more than rule 17 does.** A node that is evicted within a block can answer `INSERT 0 1` to `ON CONFLICT DO NOTHING` for a key that another node has
  since committed, and `UPDATE 1` to `WHERE note IS NULL` for a row that now has a note. The block can't commit, and a transaction that begins later sees both commits.
  It matters to an application that acts outside the database on such a tag, before its commit. Making these two forms wait would not close it, since a plain insert
  also tells that its key was free. That is the price of the design, so the guarantee's limits now state it, and `a_block_whose_tags_have_missed_a_commit_cannot_end` shows it.

## What held

| Promise | How it was checked | Count |
| --- | --- | --- |
| No reply shows a commit that may be lost (rule 18) | Up to three commits are stuck while a random block runs. Each reply that it gets must equal what the same block hears with none, some or all of them durable. The table has checks, a generated column, unique and partial indexes and foreign keys with actions. The blocks move keys, upsert, and use savepoints, cursors and all three levels, and some commits are DDL. | 12,000 cases. In 1,200 an update passed a stuck commit. |
| Without storage, a block hears only bare tags, and can't end after one (rule 17) | The same blocks, with storage silent. | 8,000 cases, 1,783 with bare tags |
| A lock by key, and a read of a held row, need no snapshot (rule 20) | Each is compared with the form that takes one, behind a rival on either node that deletes, reinserts, moves and swaps rows. | 12,000 cases. 6,116 waited. |
| An error means an abort, and a held cursor skips no row | A client believes its replies through cancels, timeouts, held links, evictions and a drain, with deferred checks, `ROLLBACK TO` and forwarded transactions. | 500 runs of up to 400 exchanges: 1,496 retractions, 364 unknown commits, 44 unknown errands, and no panic |
| Guarantees 1 to 3 on real processes | Twelve clients update four rows statement by statement, on three nodes and three mirrors. Nodes are killed or frozen, half of the time behind frozen storage. Every read must be of a commit that lasts, and no older than those acknowledged before it was sent. | 46 faults, 93,691 commits and 107,929 reads, in one run before posts and one with them |
| The split changes no exchange | Random simple and extended exchanges, against `234857e`. | 13,974 scripts of 153,827 exchanges. See below. |
| A bad TLS hello costs only its connection | Hellos that were mutated, cut short or doubled, and good ones dribbled by the byte or split into tiny records. | 8,625 bad ones, with no hang, panic or leaked descriptor. Good ones end as they do in `234857e`. |

The first four are `short_holds.rs` and `beliefs.rs` in `crates/sql/tests/sessions`. The first three notice six planted bugs of rules 17 and 18 and of a waiter's row.
They miss a seventh, a read of any row without a snapshot, since they compare only statements for one row. The rest were scripts, and were not kept.

31 scripts differed from `234857e`:

- In 20, a `COMMIT` outside a transaction now closes the portals, as PostgreSQL's does.
- In 8, a failed commit took back its last statement's replies, and with them a `PREPARE`, a `FETCH` or a `MOVE`. That is the intended change of `80e53ba`.
- 3 came while a second script was using the same tables by mistake, and did not recur alone.

About 2,700 scripts were also compared with PostgreSQL 15. It differs in where an error stands and in some tags and codes, and `234857e` differed in the same ways.

Messages of several frames were only read, beside their existing test. The mark that a frame continues is under its checksum or its tag.

## Leads

- A reply's call to storage now starts before its wait for a lock, and no longer after it. So a node that is evicted during that wait can grant an advisory lock that another
  node has granted too. No promise is broken, since the eviction voids the lock and guarantee 8 says so. This was read and not run.
- An `INSERT` counts as independent of the postponed commits because it reads only keys. Triggers and user functions will end that, and should then be added to `short_holds.rs`.
- A `BEGIN` with an isolation level that fails within an implicit transaction leaves a failed block, where PostgreSQL leaves none. It did so before.
