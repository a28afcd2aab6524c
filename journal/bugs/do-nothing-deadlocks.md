# ON CONFLICT DO NOTHING held one key while it waited for another

**Found by:** testing.

**Cases:** `races/do-nothing-deadlocks`

**How it showed:** Two upserts on a table with two unique keys got `40P01`. A key that was given back also stayed locked until the commit.

**Cause:** `Rows::try_insert` claimed the keys one by one.

**Fix:** With several arbiters, it waits for and tests each before it claims any. A rival that takes a key between the test and the claim can still cause the old wait.

**Test:** `crates/sql/tests/sessions/rechecks/taken_keys.rs`: `an_upsert_holds_no_key_while_it_waits_for_another`.

**Cost:** A second visit to each leaf, if there are several arbiters. Not measured.
