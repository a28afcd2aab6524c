# A `DROP` that waited took an object that had lost the name

**Found by:** tests of races.

**Cases:** `races/drop-takes-renamed-object`

**How it showed:** `DROP SCHEMA IF EXISTS staging CASCADE` waited for a rename of `staging` to `live`, and then dropped `live`. `DROP
TYPE` and `DROP ROLE` did the same. `DROP TABLE ... CASCADE`, and a `DROP COLUMN`, took a view that had just been pointed at another
table.

**Cause:** The name, or the dependency, was looked up before the wait for the lock and never again.

**Fix:** `resolve::locked` finds, locks and finds again until both agree. `Dropping::dependents` tests each dependent again under its
lock.

**Test:** `crates/sql/tests/sessions/concurrent_ddl/renames.rs`. In the simulator, `crates/sim/tests/renames.rs` archives objects under
random waiters, and catches the planted bug `names-resolved-before-a-wait`.

**Cost:** None known. Speed was not measured.
