# A member of many roles got its node evicted by listing the tables

**Found by:** the tester of rights.

**Cases:** `rights/member-of-many-roles-evicts-its-node`

**How it showed:** A member of 3,000 roles read `information_schema.tables` beside 300 tables. That held the worker for 7 s.

**Cause:** Each test of a privilege walked the role's groups anew. The walk scanned all roles for each group, and scanned what it had found so far.

**Fix:** Roles, schemas, enums and domains are in `Indexed` lists, which find one by binary search. A large set of groups is kept with the list of
roles. The list can be changed only through `DerefMut`, which forgets all that was derived, so no stale set can grant a right. A test of a
privilege goes once through the object's grants, and asks the set about each grantee.

**Test:** `a_member_of_many_roles_lists_the_tables` in `tests/cli/long_jobs/crowds.rs`, and `a_large_set_follows_every_change_of_the_directory` in
`crates/catalog/src/schema/groups.rs`.

**Cost:** Up to about 262,000 remembered memberships for each copy of the directory.
