# Upserts deadlocked beside `REINDEX CONCURRENTLY`

**Found by:** reading, as [a lead](leads-rows.md).

**Cases:** None.

**How it showed:** Two upserts of one new key got `40P01`, if one began before the rebuild swapped its trees and one after.

**Cause:** The swap reversed the order in which writers claim the old tree and the new. Each upsert also began with the one tree that it saw as ready.

**Fix:** The index and its twin change places too, so the trees keep their order. An arbiter's twins are arbiters too, and a duplicate in the old tree is reported under the index's own name.

**Test:** `crates/sql/tests/sessions/index_builds.rs`: `upserts_of_one_key_do_not_deadlock_beside_a_concurrent_rebuild`.

**Cost:** As in PostgreSQL, an index that has been rebuilt concurrently is checked last from then on.
