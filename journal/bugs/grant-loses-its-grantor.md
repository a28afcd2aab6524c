# A move lost grantors, and parts of roles

**Found by:** a tester of `baton follow`.

**Cases:** `moves/grant-loses-its-grantor`, `moves/roles-lose-what-they-need`, `moves/full-dump-hangs-the-check`

**How it showed:** After a move, a `REVOKE` by the role that had granted a privilege did nothing. A group that only a policy named was missing, and so were `ADMIN OPTION` and `REPLICATION`. A dump with rows made the check wait for ever.

**Cause:** The script's reader dropped every `SET`, and passed everything else on. Roles were followed only down to their members.

**Fix:** Each step keeps the script's role and search path. A setting that is not known to be idle is refused, and so are rows and psql's commands. The client fails a `COPY` that it didn't ask for. Roles get their groups and both options, and `pg_has_role` counts as a use.

**Test:** `test_a_privilege_keeps_its_grantor` and `test_roles_keep_their_groups_and_options` in `tests/clients/test_follow_rights.py`, and `test_a_dump_with_rows_is_refused` in `tests/clients/test_follow_obstacles.py`.

**Cost:** None known.
