# Leads in DDL that were ruled out, or left

Ruled out:

- **`drop_index` resolves before a wait.** The views that it drops are found under a lock on each, which keeps them from being replaced.
- **`UNLOGGED` shows as permanent.** Such a table is logged and outlasts a crash, so `relpersistence` says what is true of it, and
  [sql.md](../../docs/sql.md) says that the word is not kept. Keeping it would change the catalog's format, and a dump that was loaded into
  PostgreSQL would then turn durable rows into ones that a crash erases.

Left, since each gives an error or a name that differs, and neither loses data nor gives a wrong row:


Fixed: [any role could hold the directory's lock](any-role-holds-the-directory.md).
