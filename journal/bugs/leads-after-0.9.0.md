# Leads that the testers of 0.9.0 and of its fixes had no time for

None has a case or a test. Each was seen at most a few times, or only read in the code, and a later fix may have ended it.

## Clients and the proxy

| Lead | Evidence |
| --- | --- |
| A departure or a tail's second run should drop a dormant unnamed statement (`26000`), since `point_of` in `session/serving.rs` doesn't see it. | Read |
| A reset of a trunk ends a client that is reading a row of over 256 KiB. Only the internals say so. | 25 of about 100 resets, with rows of up to 1 MiB |
| `answer_again` plans under the session's timeouts, so a waiting migration may turn a stored reply into a reset. | Read |
| A client that hangs up with over about 64 KiB unread by its node stays listed for 4 s, since `abandon` can't be sent. | Seen |
| Temporary slots of closed connections count against the 256 for about a second (`53400`). | Seen |
| A vanished consumer with `wal_sender_timeout = 0` keeps its slot active. | Watched for 45 s |
| `note_new_meaning` looks quadratic. | 30,000 prepared statements with a `timestamptz` literal took 14 s to run once after a change of zone and table. |
| `(row(nextval('s'), 1)).*` draws twice, and `lock_timeout = '010'` is 10 ms. PostgreSQL draws once, and reads 8. | Seen |
| A listener that had been busy waited over 20 s for its notifications, probably for TCP's backoff. | One run of seven |

## Membership and time

| Lead | Evidence |
| --- | --- |
| Three new nodes that reach storage and each other, but not the two members, stop all five. | One run of 0.9.0, for 12 s |
| One-way cuts keep out nodes that all reach each other. A member counts joiners that can't be admitted. | On 0.9.0, 6 or 7 served where 8 of 16 were connected. After the fixes, 2 of 5 served in 3 of 98 rounds. With both releases, 4 of 47 rounds were bad, and two had no service. |
| A forward leap of one node's monotonic clock should move every node's `now()` for good, since `hear` has no bound. | Read |
| Overlapping faults gave waits of 5 to 8 s. | Four of nine histories, on nearly full cores |
| A `COMMENT` with a literal of 400 MB evicts a node. The crowded machine may be why, since a `SELECT` of 700 MB only got an error. | 3 of 4 runs, before and after the fixes |

## Storage and the operator's tools

| Lead | Evidence |
| --- | --- |
| Damage to a dead life's outcome block on a lone server gives `XX001` for the tables that it made, their `DROP` and backups. `baton check` can't mend it, and the manual has no row for it. | One run |
| After going back, 0.9.0's `baton check` can't mend a damaged second time block, and its backups fail. | One run |
| After two moves with no archive between them, a backup of the middle folder writes `disputed`. | One run |
| Simultaneous incremental backups by both releases can exit with 1. The message was not kept. | 3 of 8, in one of 21 rounds |
| After `--accept-older`, a running archive neither records nor exits, and a new one needs a new destination, which the manual doesn't say. | Seen on 0.9.0 |
| `pg_dump` gives `REPLICA IDENTITY USING INDEX` for a column that 0.9.0 let become nullable, and a load refuses that. | Seen |
| A `regclass` of a dropped table stops `baton follow`. | Seen on 0.9.0 |
| An event trigger whose body names a table with no schema makes `baton follow` refuse a Baton source, since the trial publication has no search path. | Seen on 0.9.0 |

## Upgrades from 0.9.0

| Lead | Evidence |
| --- | --- |
| A new node's purge can give an old node `40001`. If a round of 0.9.0 got that while sealing, it would lose every slot. | A sender got it once. No round did in 1,900 purges. |
| A new node that makes a database on an empty storage server of 0.9.0 makes it at level 4, and that server exits. | Seen twice |
| Before `baton finalize`, a change of a database's `max_slot_wal_keep_size` should end each ordinary session that had the old value, at its next move. | Read |

## Not tried

- pgx, Npgsql and sqlx.
- A slot's loss by lag among other faults, power losses with torn writes, and over 16 nodes.
- Backups in parts to a bucket, a store whose reads hang or whose listings are cut, and restores of over 200 MB.
- Full or damaged disks during moves, and a full disk at the first start.
