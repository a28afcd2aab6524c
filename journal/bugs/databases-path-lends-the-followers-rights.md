# A database's owner takes the follower's rights through its search path

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/databases-path-lends-the-followers-rights`

**How it showed:** A table and its check's function were a superuser's. The database's lesser owner set its `search_path`, and became a superuser on the way back. 0.9.0 does the same.

**Cause:** `Owner::enter` in `crates/follow/src/rights.rs` takes the database's path for a superuser's table too. That was read in the code, and not proved by a patch.

**Fix:** Open, and not yet tried. Run all code of a superuser's table as a role that is no superuser, or refuse a lesser owner's path for such tables.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
