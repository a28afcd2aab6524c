# Tries and sharers of a table passed a waiter

**Found by:** tests of the fixes to rows, locks and definitions.

**Cases:** `shared-try-passes-the-waiter`

**How it showed:** `pg_try_advisory_lock_shared` said `true` while an exclusive request waited, so overlapping tries starved it. Overlapping `LOCK TABLE ... IN SHARE MODE` starved writers and other lockers.

**Cause:** Only a blocking request for an advisory lock looked at the queue. A waiter on the holder's node also left no claim for other nodes to see.

**Fix:** Every newcomer to an advisory or table lock waits, or declines, behind a waiter that it conflicts with, unless its own session holds that lock or is using that table. The first waiter always leaves a claim.

The fix at first made a table's user queue behind those who waited for a change that waited for it, which gave a false `40P01`. Tests of the fixes to sessions found that (`holder-queues-behind-its-waiter`), and `a_user_of_a_table_passes_all_who_queue_behind_a_change_that_waits_for_it` shows it.

That second fix let every user of a table pass its whole queue, so reports that read a table and then locked it `IN SHARE MODE` starved its writers again. Tests of the drivers found that (`sharers-that-read-starve-writers`). A user now passes only once a holder is waiting for it. It looks for one every 100 ms while it waits, which also ends a false `40P01` for a user that had joined the queue before the change got its lock. A writer that has read the table now queues like one that has not.

Overlapping sharers also starved a session that held an advisory or table lock shared and asked for it alone (`sharers-starve-an-upgrade`, from tests of the fixes to sessions). A holder stays out of the gate, and its own node ignored its claim. It now always leaves one, which every node heeds.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_try_passes_no_waiter_but_those_that_it_holds_up`, and the tests whose names begin with `sharers_of`, `a_sharer_that` and `a_user_of_a_table`.

**Cost:** One more write of the cell for such a wait. A cycle through a table's queue gets `40P01`, as one through any other queue does.
