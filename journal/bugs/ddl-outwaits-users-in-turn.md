# DDL took a round trip for each transaction that was using its table

**Found by:** the developer who fixed [the convoy after DDL](brief-ddl-makes-additions-a-convoy.md), in that case's output.

**Cases:** `peaks/brief-ddl-makes-additions-a-convoy`

**How it showed:** Under 1,000 payments a second on busy cores, an `ADD COLUMN` and a sleep of 0.6 s took 4 s, and all payments waited as long.

**Cause:** A strong lock asks every node for the table's users, and then asked about each one's end, one after another (`outwait_users` in `locks/tables.rs`). Nearly all had ended by then, but each cost a round trip. By reckoning, the 5,000 users of a full cluster would stop the table for half a minute.

**Fix:** It asks about all of them at once. It still waits for one at a time, so the search for deadlocks sees what it did. In one further run of the case, on cores as busy, the migration took 2.0 s. Other changes had come in too.

**Test:** transactions `table_locks::a_strong_lock_outwaits_a_crowd_of_users_in_one_round_trip`, which fails without it.
