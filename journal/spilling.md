# Spilling

## Problem

Whatever kept rows was refused at 512 MiB, and a kept row took 50 bytes and 24 for each column. On a ledger of 6 million rows, six of ten ordinary month-end reports got `53200`.

## Where rows go

These were reasoned through, not measured.

| Option | Outcome |
| --- | --- |
| A scratch tree in the shared database, as index builds had | Rejected. Every byte is logged, sent to three mirrors and read by the log's reader. A report would use up the log's bound, slow the node's payments, and lengthen the pause after its death. |
| A file for each operator | Rejected. Thousands of held cursors would use up the descriptors that the node needs for its peers. |
| One file with a free list | Not needed. |
| One sparse file in which no offset is used twice, with holes punched behind | Chosen. Allocation is an addition, and the offset is a safe nonce. |

The file is opened without a name. Pages are sealed with AES-GCM under a key that is drawn for the file, which covers both strangers who read the disk later and a disk that gives back other bytes.

## How operators use it

| Option | Outcome |
| --- | --- |
| Partition by hash for groups, sets and joins, and merge runs for sorts | Not built. It is two mechanisms, and partitions need recursion and still a way out when one key has most of the rows, which a ledger's fee account does. |
| Hash while there is room, and sort the rest | Chosen. One sorter and one list serve every operator, and skew costs nothing special. |

The sorter always works on encoded rows, also for ten of them, so the path that spills is the one that every test runs.
A grouping whose states grow (`array_agg`, `DISTINCT`, percentiles) always sorts: a bounded number of open groups does not bound their states.

The queue of deferred checks had a mark in each event, which a rollback reset. Events on disk can't be changed, so each constraint now has one place up to which its events are settled, and a savepoint copies those places.

A moving window frame kept a state for each of its rows. It now keeps one in 1,024, and computes those between again, which adds one pass over the frame.

Writing this found a wrong answer: `percentile_cont(...) WITHIN GROUP (...) OVER (...)` was accepted, and took its rows unsorted. It gets `0A000`, as in PostgreSQL.

## A merge always has some room

With no query memory, each row is a run, and runs were merged in pairs. A sort of 160 rows then made eight passes over the disk, which took 3 s in the simulator. Its transaction held rows, and two in a row stopped all commits for 6 s.
A merge now has at least 16 KiB. In that seed, sixteen such sorts took about 3 s before, and none takes a second now.
