# A database's owner took the follower's rights through its search path

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/databases-path-lends-the-followers-rights`

**How it showed:** A table and its check's function were a superuser's. The database's lesser owner set its `search_path`, and became a superuser on the way back. 0.9.0 does the same.

**Cause:** `Owner::enter` in `crates/follow/src/rights.rs` takes the database's path for a superuser's table too.

**Fix:** A superuser's code gets the database's path without the schemas in which a lesser role may create objects. If it would have found something in one of those, [it is not trusted](routines-text-lends-the-followers-rights.md). The steps after the copy and the last `ANALYZE` had the same fault.

**Test:** `test_the_databases_owner_has_no_say_in_a_superusers_path` in `tests/clients/test_follow_rights.py`.
