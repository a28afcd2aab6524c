# Frames and the PL/pgSQL interpreter

## Problem

Every ledger that was tried needs PL/pgSQL, and a payment as one call is how its users keep round trips out of a hot row's lock. The executor was re-entrant, but the session
assumed that one statement runs at a time.

A payment's body has about ten expressions and five statements, and a statement costs microseconds. So the statements are the critical path, and above all their round trips.
Loops only need to be about as quick as PostgreSQL's.

## Choices

Those set aside were judged by reading, and not built.

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Frames | A stack in the session. A call ends before its caller goes on. | Passing a parent frame through the executor, which every operator would have had to carry. |
| Form of a body | Flat instructions with jumps, run in a plain loop until one may wait | Walking the tree, which needs a boxed future for each block on each turn. |
| Bodies in plain SQL | The same instructions | A second runner, with its own plans and conversions. |
| Variables | Parameters, numbered by their slots. A formula reads the machine's own array. | A new kind of expression, which the planner would have had to learn in order to use an index. |
| Checking plans | Once in an *epoch*, which ends at a statement, DDL, a rollback, or a change of role or search path | On every use, which takes a lock and compares paths for `i + 1`. |
| `WHEN OTHERS` | Lets Baton's own `0A000` pass | Catching it, which would turn a missing feature into a different commit. |
| Footprints | Learnt from sampled runs | Analysing bodies, which can't follow triggers, or keys that pass through an array or a record. |

## What went wrong first

- **A procedure's `COMMIT`** told the client's link only before its first transaction ended. If that was a `ROLLBACK`, a proxy would have run the call again after later commits. Now the statement that
  polls the body makes every commit.
- **A loop's query** let go of its tables after its last batch was read, so its body could `TRUNCATE` them, which PostgreSQL refuses.
- **The right to change a setting** went by the session's role, and so a superuser lent it to a `SECURITY DEFINER` function of anybody's.
- **A deferred trigger's notices** came with the next statement.
- **Starting a statement for deferred triggers** noticed a cancel, and so hid rows that a held cursor had passed. They only need the settings applied and a new epoch.

## Speed

One node of two workers without LTO, and PostgreSQL 15, on a machine that was busy with other work. Each case ran five times on each server in turn. Cells have the range in nanoseconds for one
turn or call. Each row has one change that aims at it, but all share the first row's, and the two columns of Baton are 25 minutes apart.

| Case | PostgreSQL | At first | Now | The change |
| --- | --- | --- | --- | --- |
| `s := s + i` | 34 to 70 | 102 to 124 | 26 to 42 | Integers stay in registers, and the store or the jump is done at once. |
| `IF i % 3 = 0 THEN ... ELSE ...` | 76 to 113 | 194 to 299 | 49 to 66 | The same. |
| `a[i] := i` | 63 to 113 | 297 to 370 | 82 to 228 | No future for a plain element or field. |
| `r.n := r.n + 1` | 43 to 47 | 261 to 374 | 56 to 115 | The same. |
| Appending to an array, 20,000 times | 72 to 119 | 57,000 to 83,000 | 88 to 148 | In place. |
| Reading a row by key | 2,390 to 4,255 | 43,500 to 91,400 | 2,194 to 3,221 | Reads in a loop shared a snapshot, and so its round trip. That gave stale reads, and was [taken out](attack-on-routines.md#why-reads-no-longer-share-a-snapshot). |
| `s := f(i)` | 213 to 390 | 1,257 to 1,505 | 826 to 1,296 | No execution around the call. The ranges overlap. |
| A function in plain SQL for each row | 113 to 179 | 1,489 to 1,928 | 653 to 821 | Its body is a formula. PostgreSQL inlines it. |
| A PL/pgSQL function for each row | 243 to 590 | 716 to 882 | 501 to 832 | |
| A block with handlers | 251 to 383 | 140 to 174 | 75 to 161 | |
| A caught error | 2,869 to 4,171 | 1,888 to 2,509 | 1,324 to 1,809 | |

Small calls are still two to six times slower than PostgreSQL's. Each passes through several boxed futures, and a profile shows no single cost.

**A payment.** `pgbench` ran 51,200 payments between uniform accounts with 64 clients, as one call of `scripts/ferrowing/function.sql` and as a pipeline of the same five statements, in turn.
The node's processor time for each was 117, 127 and 135 µs as a call, against 134, 154 and 183 µs as a pipeline. The gain of footprints, and the cost of errors from the home, have not been timed by themselves.

**On three nodes.** The goals were three times PostgreSQL's rate with hot accounts, and twice with uniform ones. **Both are missed:** against PostgreSQL's best row in each round, the ratios are
1.59, 1.65 and 1.66 with hot accounts, and 1.21, 1.10 and 1.08 with uniform ones. [The manual](measured-throughput.md#a-payment-as-one-call) has the command and the machine. Its host was busy in the first round.
The commit was `129f4fcc`, which precedes the repairs of [the attack on routines](attack-on-routines.md).

| Keys | Server and payment | Clients | Thousands a second | p99, ms | Workers' busy time for each commit, µs |
| --- | --- | --- | --- | --- | --- |
| Uniform | Baton, function | 512 | 52.0; 54.5; 56.0 | 23; 21; 21 | 184; 177; 170 |
| | Baton, plain pipeline | 512 | 61.9; 64.4; 63.8 | 20; 19; 20 | 153; 149; 149 |
| | PostgreSQL, function | 64 | 42.8; 49.5; 51.9 | 3.7; 3.1; 3.1 | |
| | | 256 | 38.0; 41.9; 43.7 | 21; 20; 19 | |
| Zipf 0.9 | Baton, function | 64 | 32.1; 32.1; 33.8 | 4.3; 4.2; 3.9 | 215; 216; 204 |
| | | 512 | 40.5; 42.6; 46.4 | 143; 141; 105 | 213; 203; 191 |
| | Baton, plain pipeline | 512 | 49.5; 51.9; 55.4 | 64; 66; 63 | 185; 179; 159 |
| | PostgreSQL, function | 32 | 25.5; 25.8; 28.0 | 13; 12; 10 | |
| | | 64 | 24.8; 24.5; 25.4 | 50; 51; 49 | |
| | | 256 | 18.0; 18.9; 20.9 | 317; 314; 290 | |

The last column is `baton_worker_seconds_total{state="working"}` over `baton_commits_total`. With 512 clients, calls raise it by 13 to 20%. That doesn't settle the goal of a quarter: only 60% of
the mix are payments, and the plain pipeline has three statements to the function's five. PostgreSQL did best with the fewest clients tried, so its peak may be higher still.

A later run settles that goal. At `385c54ee`, without LTO and on a crowded machine, 18 `pgbench` clients on three nodes made only payments, between uniform accounts: the call, or its five statements as a pipeline.
In alternate runs of 5 s, the nodes' processor time for one was 408, 380, 407, 447 and 536 µs as a pipeline, and 440, 428, 437, 547 and 576 as a call. That is 8% more in the median, and 22% at worst.

## Against PostgreSQL's regression SQL

Its files for PL/pgSQL, SQL functions and procedures went to both servers once, with ordinary tables for temporary ones: 1,947 statements. 1,714 gave the same rows, notices and SQLSTATE, and 113 got `0A000`.
49 failed for want of an object or in a failed block, and were not read. Of the 71 others, most follow from a refused trigger, index or setting, or show a plan or an order of rows.
The rest are the differences in `docs/routines.md`, a few mistakes that Baton accepts, system columns of variables, which are refused now, and `OUT` parameters of type `record` or `"any"` in plain SQL, which get `42P13`.
