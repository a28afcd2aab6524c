# An attack on storage, the formats and the shared check

A model that wrote none of these read their shortcuts at `cebbda5`, and aimed at them for half an hour on a busy machine. So only answers were judged, and no waits.

## Found

[A mirror that was vouched for could make a majority that lacked a confirmed write](bugs/vouched-mirror-leans-on-one-helper.md). It is fixed.

## What held

| Aimed at | How | Result |
| --- | --- | --- |
| Parallel placing and staging, the larger window of writes, trims on another connection | Read, with `89be103` | A staging slot is reused, and a write confirmed, only after every write and sync of its round has ended. A trim still follows the confirmations. |
| The short answer for a fresh block | Read | It is given where a page of zeros was given before, by the table of versions. A damaged or lost block has a version there. |
| Second reads, and scans that drop their blocks | Read | The first changes only when a mirror is asked. The second drops only clean, unused frames. |
| A cold start with an unnoticed rollback of one mirror, and the death of another within 300 ms of serving | 40 simulated runs, of which eight are kept as a test | Every read was right. |
| Kills on generated data | Four nodes with 16 MiB caches on three mirrors and 148 MiB, at 300 transactions a second. Five each of a kill, a double kill, a kill with a mirror, and a kill of everything | The books were correct. No survivor hung, as one had been seen to once, and no two locks of the new storage and cache code are taken in both orders. That hang stays unexplained. |
| Release 0.6.0's data | Three mirrors with 84 tables, 93 indexes, 16 sequences and 9 views, killed and opened by the new program, and again after every table's privileges had been rewritten. A backup by each program was restored | 12,487 lines of `pg_dump`, catalogs, and eight statements by each of ten logins were the same all four times, but for ten sequences that had skipped ahead as after any crash. |
| Old against new | Commands and a node of one release against storage of the other, and the old program on a new folder and backup | Each was refused in one line. |
| The handshake | A wrong secret, one flipped bit at each of 18 places in each direction through a relay, and 20 replays of a recorded connection | None got an answer. A replay got the hello and a proof of zeros. |
| The shared check | Four checks beside index builds, drops and column changes. Then one altered value with a valid checksum in a table of 12,000 rows, and six checks beside the same changes with a node killed within 0.5 s of each start | The sound database passed. Every later check named the index. |
| A restore with 2,596 free blocks | Digests of two tables, and a check | The same, and sound. |
| The retry of generated values | A table that becomes readable during an open transaction that adds a column, drops the table, changes a type, moves a key, adds a cascading child, or adds a check | The first four ended with no stale value. The last two kept the old one, and `baton check` named its row. |

**Not tried:** `baton finalize` across two real levels, since there is only one, and a change of keys on a real connection. The latter was only read.

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| `whatever_three_mirrors_reported_survives` (`e9ff1b3`) | As strict about data. An epoch is allowed only in a round that emptied one disk and restarted another mirror. The logs that it ends are checked like any other, and all blocks are still compared. |
| `a_borrower_that_hears_late_of_the_coordinators_death_draws_in_order` (`fea2365`) | As strict. It loses only a rare delay that rightly ends a node, and must still catch both planted bugs. |
| `a_backup_that_waits_for_an_epoch_holds_only_what_its_cut_leaves` (`e2e032b`) | As strict. It tries the same seeds first, compares as many backups, and fails on any that differs. Only a run without an epoch is passed over. |
| `tests/cli/leftovers.rs` | As strict. Where the check now reports stale rows, its exact findings are asserted, for `keys-3` in `generated.rs`. |
| `a_damaged_partial_or_newer_backup_is_refused_and_leaves_no_database` | As strict. The format that is too new rose with the present one. |
| `the_program_calls_itself_by_the_changelogs_newest_release` | As strict. It passes over only the heading of the open section. |
| `a_restore_keeps_few_files_open_though_each_block_has_its_own` | Stricter, since it also counts the blocks. |

The other changes since `234857e` in the tests of storage, membership, the wire, the commands and the faults add tests or fields, or move code.
