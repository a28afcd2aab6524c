# Any role could hold up every change of roles

**Found by:** reading, as [a lead](leads-ddl.md).

**Cases:** None.

**How it showed:** An unprivileged client left `ALTER ROLE` of itself, or `ALTER DEFAULT PRIVILEGES`, open in a transaction. A superuser's `DROP ROLE` or password change of another role then waited until that session ended. After a first fix, an open change of its own enum or schema still did that.

**Cause:** All roles are in one record, and whoever changed it held the directory's lock until its transaction ended.

**Fix:** A role's changes of its own password, default settings and default privileges wait in a record of its transaction's, and are stored at the commit (`catalog/src/postponed.rs`). That record never commits, so no format changes.

So do the creation, changes and drops of enums, and a schema's grants, comment and drop. Each locks its own object against other changes, and an enum holds the names that it takes or gives up.

**Test:** `crates/sql/tests/sessions/own_changes.rs`.

**Cost:** Such a transaction waits for the directory at its `COMMIT`, and no longer at the statement. If it holds what a superuser's open change of roles then asks for, one of the two gets `40P01`. Each transaction with DDL reads one more key of the catalog.
