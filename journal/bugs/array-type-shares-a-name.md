# An array type may have the name of another type

**Found by.** Testing.

**Cases.** `applications/wrong_two_types_of_one_name.sql`

**How it showed.** With the tables `users` and `_users`, `pg_type` has two rows called `_users`.

**Cause.** An array type's name was always its element's behind one underscore.

**Fix.** It gets as many underscores as make it unique, and the binder and `regtype` find it by that name. The names are not stored, so unlike PostgreSQL's they don't depend on the order in which the types were made.

**Test.** sql `scripts::composite_types`.

**Cost.** A look-up for each array in `pg_type`.
