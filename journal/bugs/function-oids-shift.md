# An upgrade made stored values name other functions

**Found by:** testing.

**Cases:** `upgrades/stored-function-names-change`

**How it showed:** A `regprocedure` that 0.6.0 had stored as `trunc(numeric,integer)` read as `string_to_array(text,text,text)` under 0.7.0. So did constants in defaults, checks and views.

**Cause:** A built-in's OID was its place in a sorted list, and 0.7.0 added 105 functions. Releases 0.3.0 to 0.6.0 list the same functions, as far as their source shows.

**Fix:** `system/pinned.txt` fixes 0.7.0's OIDs of functions, operators and casts. Going back to 0.6.0's would have changed what 0.7.0 has stored. The upgrade of a database that 0.7.0 never served translates rows and constants in its one transaction, so a crash repeats all of it. Once 0.7.0 has served a database, nothing tells its values from older ones, so `baton check` names the columns. It can't name constants in definitions there, nor a column whose table also has a generated one.

**Test:** `tests/cli/built_ins.rs`: `stored_values_name_the_same_functions`, which has all 1,018 functions of 0.6.0, and `the_check_names_the_columns_that_were_served_untranslated`. `crates/sql/tests/sessions/catalogs.rs`: `built_in_functions_operators_and_casts_keep_their_oids`.

**Cost:** In an upgrade from 0.6 or earlier, tables with such columns are rewritten before the nodes serve.
