# Lesser roles could write what the follower ran

**Found by:** a tester who followed up the others' leads.

**Cases:** `leads/writer-becomes-a-superuser`, `leads/cut-over-runs-a-planted-view`

**How it showed:** A member of `pg_write_all_data` added a step, and `--finish` made it a superuser. The old database's owner did the same with a view named `baton_follow.progress`.

**Cause:** The record was ordinary tables, found by name.

**Fix:** `record::exists` reads the catalogs first, and refuses whatever is not a superuser's plain table. A trigger refuses other roles' writes. Row security would not have bound `BYPASSRLS`, and would have shut out monitoring. The steps that 0.9.0 stored must be in the schema, if a lesser role could have written them.

**Test:** `test_only_a_superuser_changes_the_record`, `test_a_lesser_roles_schema_is_no_record`, `test_an_old_record_is_not_trusted` in `tests/clients/test_follow_rights.py`.

**Cost:** The trigger runs once for each batch.
