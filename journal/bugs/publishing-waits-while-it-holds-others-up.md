# Publishing starved, and held others up while it waited

**Found by:** the testers of the change feed and of rights.

**Cases:** `feed/first-slot-never-comes`, `feed/publication-change-stalls-writers`, `feed/publication-of-many-tables-stalls-writers`, `feed/two-migrations-deadlock-with-no-slot`, `feed/dropped-slot-lingers`, `rights/open-publication-holds-up-new-tables`

**How it showed:** Beside twelve writers with transactions of 0.2 to 1 s, a first slot never came. Publishing 40 busy tables stopped writers for 3 s. A change that waited for one new table stopped all others for 8 s. An open change kept everyone from creating tables, even with no slot, and two migrations deadlocked. A dropped slot still counted for a second.

**Cause:** Each lock had 200 ms of its own, whatever the writers' length, and the earlier ones were kept meanwhile. The lock against new tables was taken for any change, and with no limit. Two commands judged by what the upkeep had last done, and not by the slots.

**Fix:** One function takes all of these locks, side by side and with one allowance, and keeps none between tries (`publishing/tries.rs`). After a failure it waits for those who were in its way, and keeps nobody out. How long they take tells it to change its order or to allow more. A change of publications excludes only other changes, and keeps new tables out only if there is a slot and it could cover them. Below level 4 it always does while there is a slot. Stopping the recording after the last slot waits for no writer. A rename and a new slot look at the slots themselves.

The other design stores the audiences under a weak lock, and then waits for the writers, as `CREATE INDEX CONCURRENTLY` does. It would hold nobody up. It was not built: beside a running slot, recorded additions would overlap unrecorded ones, and every new slot would have to finish a wait that a crash had cut short.

**Test:** `feed_waits.rs` in `crates/sql/tests/sessions`.

**Cost:** A try may hold writers up for as long as their own transactions last, up to 3 s, where it was 200 ms for each table. Writers whose transactions overlap and last over 3 s still starve it. A try that gives way to a deadlock counts as one in the statistics.
