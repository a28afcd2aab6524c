# `PREPARE` refused a parameter of type `unknown`

**Found by:** the tester of clients.

**Cases:** `prepare-refuses-unknown.sql`

**How it showed:** `PREPARE p (unknown) AS ...` got `42P08`, whatever the query. PostgreSQL infers the type.

**Cause:** `PREPARE` took `unknown` for a declared type, though `Parse` did not.

**Fix:** It counts as no declaration.

**Test:** sql `scripts::unknown_parameters`.

**Cost:** None.
