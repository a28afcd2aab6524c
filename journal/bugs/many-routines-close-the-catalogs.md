# One role's definitions made the catalogs unreadable

**Found by:** the tester of plans. [An earlier fix](long-comments-freeze-roles.md) had admitted it.

**Cases:** `plans/many-routines-close-the-catalogs`

**How it showed:** An ordinary role made 4,000 functions that each return 1,600 columns. On a node of 1 GiB a superuser then got `53200` for `pg_class`
and for every drop, also after a restart. Tables with many checks did the same.

**Cause:** A list of the catalog needs an outline of each definition, and nothing bounded their sum. A routine's outline kept its result's columns.
`DROP OWNED` and `REASSIGN OWNED` also held all of the role's whole definitions at once.

**Fix:** Outlines lose the columns of `RETURNS TABLE`, which frees a database like the case's. The two commands hold one definition at a time.
And a commit fails with `54000` if it leaves an owner's outlines above a quarter of the memory for work, or all outlines above half, unless a
superuser made the change. The check is at the commit and under a lock, so that open transactions can't each take the same room.

A database that 0.9.0 has filled in another way, such as by the names of checks, still needs a node with more memory for the drop. A drop
must find an object's users, and they are stored nowhere but in the definitions.

One transaction that alters many such tables can still get `53200`: on a node of 256 MiB, after 24 to 47 tables of 1,000 checks each. What it
keeps of them was not traced. Dropping them all in one transaction works. But each drop reads again every routine that its own transaction
has changed, so `DROP OWNED` right after a `REASSIGN OWNED` of 700 wide ones had not ended after two minutes. With a commit in between it takes seconds.

**Test:** `many_wide_routines_leave_the_catalogs_readable` and `a_role_is_refused_before_its_definitions_close_the_catalogs` in `tests/cli/memory.rs`.

**Cost:** An ordinary role's DDL copies each outline to weigh it, and lists the catalog once for each 256 KiB that it adds. Catalogs near the old
limit now need more memory to grow.
