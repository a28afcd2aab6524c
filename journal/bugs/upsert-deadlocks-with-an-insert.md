# An upsert and an insert of the same row deadlocked

**Found by:** testing.

**Cases:** `forms/upsert-deadlocks-with-an-insert`

**How it showed:** Two single statements on two nodes got `40P01`.

**Cause:** An upsert took its arbiters' keys first, and an insert its primary key.

**Fix:** An upsert looks at its arbiters, and then takes all unique keys in the order of an insert. If another key is taken, it looks at the remaining arbiters again before it gives `23505`.

**Test:** `crates/sql/tests/sessions/upserts.rs`: `an_upsert_and_an_insert_of_one_row_do_not_deadlock`.

**Cost:** One more visit to a leaf for an upsert that inserts, unless its arbiter is the primary key.
