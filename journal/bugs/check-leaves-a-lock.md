# A check's function can set a sequence, and leave a lock with the follower

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/check-leaves-a-lock`

**How it showed:** On Baton, a check's function ran `setval`, and its session-level advisory lock stayed with the follower. 0.9.0 does the same.

**Cause:** `crates/sql/src/code/confinement.rs` is only as strict as an index's build, which allows both. That was read in the code, and not proved by a patch.

**Fix:** Baton [no longer runs such checks](owner-cannot-run-its-check.md), so the case now has an index's function. That is open, and not yet tried. Refuse those calls, or release the locks.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
