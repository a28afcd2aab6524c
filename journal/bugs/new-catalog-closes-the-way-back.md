# A definition with a new catalog or function closed the way back

**Found by:** the tester of the operator's tools, and the one who followed up leads.

**Cases:** `keeping/new-catalog-closes-the-way-back`, `leads/new-function-closes-the-way-back`

**How it showed:** Before `baton finalize`, a node of 0.9.0 stored views and policies that named a new system table or function, and nodes of 0.8.0 then failed on them. An argument of `pg_replication_slots.restart_lsn%TYPE` made those fail on `pg_class` too.

**Cause:** A list of new functions was kept by hand. It lacked some, and had no relations. A new type was refused only where its name was written.

**Fix:** `released.txt` records every type, function, operator, system table and column that a release had, and whatever it lacks is new. The binder checks each call, type and system column that it records. The catalog checks the types of each relation, routine and domain that it stores. A test makes each release add to the record.

Casts between old types, functions that need an `OVER`, and new syntax are not recorded.

**Test:** sql `rolls::way_back`. It rolls to level 3 in order to have something new to name, and shows at level 3 that nothing of 0.9.0 is refused.

**Cost:** None once the level is raised.
