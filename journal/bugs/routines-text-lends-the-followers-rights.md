# A superuser's function lent the follower's rights to those that its text calls

**Found by:** a tester who tried to break the fixes of `baton follow`, and the author of the next fix.

**Cases:** `follow/routines-text-lends-the-followers-rights`

**How it showed:** A superuser's table had a superuser's PL/pgSQL function in a check, which called a lesser role's function. That role became a superuser on the way back. This is what [the fix](check-function-becomes-a-superuser.md) of `domain-lends-the-way-backs-rights` and `superusers-table-lends-its-rights` left.

**Cause:** `lesser_code` in `crates/follow/src/catalog.rs` follows recorded dependencies, and a routine's text records none.

**Fix:** `crates/follow/src/trust.rs` takes each word of such a text for a name, and follows those through routines, views and domains. A lesser role has a say if it owns one of them, or may create objects in a schema that is named or searched. A text with `EXECUTE` names every schema. Baton then runs the code as that role, and on PostgreSQL the follower stops and names it. Each batch checks that no grant or routine has changed since.

An index of a superuser's table was also built with that role's rights, on both servers. Baton now obeys `baton.run_code_as` there too.

To run all such code as a role with no rights was the other choice. It can't write the table on PostgreSQL, and fails at any call into a schema that is closed to `PUBLIC`, even where one role has made everything.

**Test:** `test_a_superusers_routine_lends_nothing_to_those_that_it_names` and `test_a_schema_that_is_opened_meanwhile_ends_the_trust` in `tests/clients/test_follow_rights.py`, and sql `replicas::a_superuser_can_run_code_as_another_role`.

**Cost:** A word may only look like a name, and so stop the way back. A batch with such a table makes one more query of the catalogs.
