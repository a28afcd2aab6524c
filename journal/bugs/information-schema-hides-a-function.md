# A function of `information_schema` hid a user's

**Found by:** the audit of 0.9.0. 0.8.0 had one such function, `_pg_expandarray`.

**How it showed:** A call of a user's `_pg_char_max_length(oid, int)` ran the built-in one.

**Cause:** Every built-in function counted as one of `pg_catalog`, which comes first on any search path.

**Fix:** Those of `information_schema` are found and ranked by that schema. Stored text keeps the function that it had found, and is shown with its schema.

**Test:** sql `scripts::catalogs_of_tools`, which failed without the fix. PostgreSQL 15 gives the same answers.

**Left:** `pg_proc` still lists them in `pg_catalog`.
