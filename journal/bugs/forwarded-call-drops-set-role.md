# A forwarded transaction loses its `SET ROLE`

**Found by:** tests of roles and of replies.

**Cases:** `roles/forwarded-call-drops-set-role`, `replies/forwarded-pipeline-loses-its-role`.

**How it shows:** After a call of a function with clauses for `role` and for a new custom setting, the rest of a forwarded transaction ran as the role that had logged in. It read every tenant's rows.

**Cause:** A routine's clauses were taken back by their texts, and a guest has its role only as an OID. `RESET ROLE` went by a name too, which may have passed to another role.

**Fix:** Roles and timeouts are restored as values, and `RESET ROLE` goes by the OID.

**Tests:** sessions `settings::a_routines_role_gives_way_to_the_sessions_in_an_errand`, `settings::a_session_returns_to_its_role_and_not_to_whoever_has_taken_the_name`.

**Cost:** None.
