# Short holds

## The problem

A row serves one holder at a time, so its rate is one divided by the hold. With 2.9 ms between all machines, a turn of `BEGIN`, `UPDATE`, `COMMIT` at one row took
11 ms on one node, and 3.8 in PostgreSQL. The floor is one round trip: the tag goes to the client, and its `COMMIT` comes back.

The rest was storage. The row passes on as its holder's commit is queued, but the next holder's `UPDATE 1` then waited for that commit's tick and flush (rule 18). It also waited for a tick
of its own (rule 17), as did every later statement of the transaction.

## The design

[transactions.md](../docs/internals/transactions.md#replies-within-a-block) has the rules. There are four parts.

1. **Ticks are numbered.** A statement notes the next number as it arrives, and any tick with that number vouches for it. So a wait for a lock hides the tick, and on a busy node it is somebody else's.
2. **A bare tag needs only a tick since `BEGIN`.**
3. **A bare tag goes ahead of the commit under it** if the update would have done the same on each version that a crash could leave.
4. **A lock by key takes no snapshot,** and nor does a read of a held row.

| Set aside | Why |
| --- | --- |
| A lease in place of rule 17 | A paused machine's clock can stop. |
| No tick for any reply once the block has written | An earlier trial did that. An evicted node then shows rows from its cache. |
| Part 3 only for tables with no `CHECK`, and updates with no condition | Ledgers have both, and even a plain addition can overflow on one version and not on another. Trying each version covers all of that with one rule. |
| No snapshot for any read by key, once a row is held | The read could show a queued commit of this node, and miss an earlier one of another node that a third reader sees alone. It gains nothing statement by statement, where the reply needs its tick anyway. |
| Waiting at `SAVEPOINT` for what bare tags postponed | That reply shows nothing. |

## Measured

One node of two workers, with 2.5 ms added to every round trip by a relay, and a million accounts. Each line had four cores of one 32-core machine, without LTO, and ran for 4 or 5 s.
The old program and the new took turns three times. Cells have the median rate, with the range. The first two columns have 16 clients on one row, and the others 64. The books balanced after each.

| | `UPDATE` | `FOR UPDATE` first | Ferrowing | Locking ledger | tpcb-like | TPC-C-like |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL 18 | 260 (259 to 272) | 155 (143 to 156) | 3,474 (3,269 to 3,639) | 1,200 (1,140 to 1,234) | 1,027 (1,018 to 1,038) | 701 (698 to 725) |
| `234857e` | 94 (88 to 98) | 64 (62 to 66) | 1,580 (1,503 to 1,598) | 506 (450 to 537) | 370 (365 to 387) | 288 (282 to 289) |
| **All four parts** | 292 (290 to 293) | 77 (76 to 77) | 2,472 (2,359 to 2,625) | 609 (560 to 674) | 798 (600 to 806) | 408 (326 to 414) |
| Without part 2 | 294 (294 to 297) | 65 (64 to 65) | 1,916 (1,838 to 1,979) | 476 (348 to 486) | 493 (391 to 512) | 296 (262 to 302) |
| Without part 3 | 101 (100 to 101) | 77 (77 to 78) | 1,369 (1,342 to 1,439) | 740 (602 to 765) | 400 (318 to 416) | 334 (252 to 337) |
| Without part 4 | 295 (290 to 295) | 76 (76 to 77) | 2,525 (2,351 to 2,623) | 620 (560 to 685) | 779 (619 to 816) | 397 (347 to 423) |
| `BEGIN` asks for its tick | 296 (295 to 297) | 77 | 2,456 (2,432 to 2,658) | 626 (518 to 650) | 792 (594 to 806) | 392 (329 to 428) |
| 16 ticks and 12 appends in flight | 293 (290 to 296) | 78 (78 to 79) | 2,605 (2,434 to 2,691) | 663 (574 to 720) | 804 (602 to 828) | 422 (352 to 450) |

The new program's lines ran eight at a time and the others five at a time. The host kept the former waiting for their cores several times as long, so the comparison is against them.

| Ferrowing | PostgreSQL 18 | `234857e` | Now |
| --- | --- | --- | --- |
| p99 with 64 clients, ms | 145 to 175 | 345 to 402 | 45 to 52 |
| Rate with 256 clients | 1,405 to 1,763 | 1,148 to 1,306 | 3,211 to 3,839 |
| p99 with 256 clients, ms | 2,959 to 3,303 | 2,015 to 2,583 | 697 to 859 |

- **A turn now takes 1.2 round trips,** a little less than PostgreSQL's, which holds the row through its sync.
- **Part 3 is most of the gain** wherever an update is blind, and part 2 wherever statements follow the lock. Part 1 was not measured alone, since part 2 is built on it.
- **Part 4 gains nothing statement by statement,** because the reply needs a tick anyway. It is for pipelines, and later for functions. In the simulator, a pipeline that locks two rows and reads one takes 0.27 round trips a turn.
- The last two lines are within the noise, and were not kept.

### Elsewhere

With no delay, the same alternating runs made 4,045 to 4,404 turns at one row, against 704 to 1,300 before, and 7,325 to 11,077 on Ferrowing, against 8,363 to 9,929.
But the locking ledger fell, from 3,635 to 4,514 to 2,994 to 3,159. That may be the host's wait for cores, since it did not repeat when the two programs took turns on four cores of a busy machine:
1,715, 1,273 and 1,809 before, and 1,670, 2,064 and 2,162 after. It deserves a run on a quiet machine with nothing beside it.

With the delay and clients spread over three nodes, one run each made 1,088 against 584 on Ferrowing, 298 against 204 on the ledger, and 187 against 150 on tpcb-like.
The newer program of those last two comparisons also had other changes, such as posted inserts.

## What remains

- **With 64 clients, Ferrowing makes 0.7 of PostgreSQL's rate.** It now waits for locks for 0.3 ms of its 26, so the limit is latency and not the hold: a commit takes two more round trips than in PostgreSQL, and a read one.
  More clients hide that. Only a commit whose append gets its timestamp from storage would cut it.
- **`FOR UPDATE` makes half of PostgreSQL's rate.** Its reply shows the row, so those two round trips stay in the hold. The same change would take one out.
- **An insert whose foreign key names a hot row** waits for that row's last commit, though it needs only the key.
- An update of an indexed column, an upsert and a delete wait for the commit under them.
