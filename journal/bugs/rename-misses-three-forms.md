# A rename misses three forms of stored SQL

**Found by:** probes of the dumps' repairs.

**Cases:** `repairs/dump-renames-a-json-key`, `repairs/refused_after_a_rename`

**How it showed:** After its column `x` had been renamed, a check with `(to_jsonb(t))['x']` refused a row that its dump's copy took, and a check with `x(t)` got `42883`. After a constraint's rename, a `BEGIN ATOMIC` body with `ON CONFLICT ON CONSTRAINT` got `42704`.

**Cause:** In stored text, a whole row that is taken apart has the names that the text knows, and any other has today's. The binder took every row under a subscript or a field for the first kind, even within `to_jsonb`, and the row of `x(t)` for the second. A constraint was looked up by its name at each call.

**Fix:** A row is taken apart only where a field of it can be named, which includes `x(t)`. After a rename that is shown as `((t).y)`. Renaming a constraint or its index writes the new name into the bodies that have the old one, which needs no new format and serves old bodies too.
A check with `x(t)` from 0.7.0 has no record of the name, and must be made again before a rename.

**Test:** sql `scripts::stored_meaning`, `scripts::standard_bodies` and `remade_definitions::an_expression_follows_its_own_table_and_its_columns`.

**Cost:** Renaming a key lists the routines.
