# An array type may have the name of another type

**Found by.** The tester of `applications`.

**Cases.** `applications/wrong_two_types_of_one_name.sql`

**How it showed.** With the tables `users` and `_users`, `pg_type` has two rows called `_users`.

**Cause.** An array type's name is always its element's behind one underscore.

**Fix.** Open. Add underscores until the name is free, also among other arrays. The binder and `regtype` must then find it by that name.

**Test.** Its cases, in `tests/cases`.
