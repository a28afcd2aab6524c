# Tries and sharers of a table passed a waiter

**Found by:** the tester of the fixes to rows, locks and definitions.

**Cases:** `shared-try-passes-the-waiter`

**How it showed:** `pg_try_advisory_lock_shared` said `true` while an exclusive request waited, so overlapping tries starved it. Overlapping `LOCK TABLE ... IN SHARE MODE` starved writers and other lockers.

**Cause:** Only a blocking request for an advisory lock looked at the queue. A waiter on the holder's node also left no claim for other nodes to see.

**Fix:** Every newcomer to an advisory or table lock waits, or declines, behind a waiter that it conflicts with, unless its own session is holding that one up. The first waiter always leaves a claim.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_try_passes_no_waiter_but_those_that_it_holds_up` and `sharers_of_a_table_queue_behind_a_waiter`.

**Cost:** One more write of the cell for such a wait. A cycle through a table's queue gets `40P01`, as one through any other queue does.
