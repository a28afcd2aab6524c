# The planner and the executor

## Problem

One engine has to run a prepared point statement in a few microseconds, and also the catalog queries of `pg_dump`. Any read may
wait for a block from another node, a portal may be suspended between two rows, and a worker thread is shared by many sessions. A
node has no disk, and counting rows would make every writer meet at a counter.

## How operators pass rows

These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| An async `next()` on each operator | Behind a trait object, that is an allocation for each row at each operator. |
| Batches of columns | They suit reports. A point statement pays for the batch, and a locking query must not read ahead. |
| Hand-written state machines that say "would block" | Every operator has to be re-entrant at every wait. |
| Rows as vectors, with columns by position | Each move of a condition renumbers it, and correlation needs a second mechanism. |

Each operator is one future, which hands over a row by returning `Pending` with a flag raised. Values live in one array of slots
for the whole statement. Correlation, `LATERAL`, index joins and read committed's re-check then all come down to reading a slot
that someone else filled. The price is a rule to keep: an operator that overwrites its input's slots puts them back.

Expressions are computed synchronously. One that meets a subquery or `nextval` stops, is given the value, and starts again. That
keeps one evaluator, and keeps `CASE` lazy.

## Planning without statistics

Statistics would need sampling, storage, and plans that expire. Instead every table is taken to be large, and the choices that
depend on size are made while running.

The first version took an index for a join wherever there was one. That is right for small joins and poor for whole tables, so a
loop of look-ups now scans the inner table as it goes, and turns into a hash join if it gets to the end.
`baton-compare timing --rows 200000` gave these ratios of Baton's time to PostgreSQL 15's. Both runs were on a machine busy with
other work, and scans got faster between them too, so they show the direction and no more.

| Statement | Look-ups only (before `8f02f13`) | Adaptive (`c73fbdc`) |
| --- | --: | --: |
| Join of 400,000 rows to 200,000, grouped | 6.1 | 1.2 |
| Anti-join of the same tables | 8.7 | 2.2 |

In the first run PostgreSQL could use parallel workers, and in the second it could not.

Laying a hash join's rows end to end was meant to save cache misses. It made no measurable difference to the time of a probe. It
stayed because it saves an allocation for each row.

Guessing between two indexes had no mild worst case: with one large tenant, a prefix of the primary key is the whole table. So two
candidates now race. Intersecting their keys was passed over, since that reads both to the end.

What remains is that a condition which matches most of a table still goes through its secondary index.

## Subqueries that run for each row

A correlated subquery without an index scanned its table for each outer row. Three ways out were weighed, and the last two were built.

| Option | Outcome |
| --- | --- |
| Rewrite every subquery as a join | Each form needs its own rule for NULLs, counts and limits, and a subquery under `OR` or `CASE` must stay lazy. |
| Rewrite `EXISTS` and `IN` in a scan's conditions | Kept for these, since a semi-join hashes all the equalities at once. |
| Hash the inner rows while running, as SQLite's automatic index does | Chosen for the rest. It needs no rule for any form, and builds only when it has already spent as much on scanning. |

Moving window frames merge states in two stacks. PostgreSQL's inverse functions were passed over, because they don't cover `min` and
`max`, and a `numeric` sum has to start again when its widest scale leaves the frame.

## What went wrong

- A turn was 1,024 rows. With a costly expression, a 300 ms timeout fired after 10.7 s. A turn now also ends by the clock, and the
  same statement stops after 0.5 s.
- A waiter followed a changed primary key by one step only. Transfers beside key changes, on three nodes, lost updates. The trace
  now goes on from the commit that moved the row. A second move by one transaction, or a swap of keys, still lost the trail. A cell has no room
  for both a new row and the old one's address, so such a transaction now writes the last key in a cell of its own.
- `IN (SELECT ... FOR UPDATE SKIP LOCKED)` counted as volatile, so the usual job queue scanned its table. A subquery that is not
  correlated runs once, so it is a constant to the planner.
