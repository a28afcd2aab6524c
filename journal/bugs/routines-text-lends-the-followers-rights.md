# A superuser's function lends the follower's rights to those that its text calls

**Found by:** a tester who tried to break the fixes of `baton follow`, and the author of the next fix.

**Cases:** `follow/routines-text-lends-the-followers-rights`

**How it showed:** A superuser's table had a superuser's PL/pgSQL function in a check, which called a lesser role's function. That role became a superuser on the way back. This is what [the fix](check-function-becomes-a-superuser.md) of `domain-lends-the-way-backs-rights` and `superusers-table-lends-its-rights` left.

**Cause:** `lesser_code` in `crates/follow/src/catalog.rs` follows recorded dependencies, and a routine's text records none. That was read in the code, and not proved by a patch.

**Fix:** Open. Run all code of a superuser's table as a role that is no superuser.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
