# In a dump, a new field of a function's rows took another's name or place

**Found by:** testing.

**Cases:** `restores/dump-lets-a-new-field-take-a-name`

**How it showed:** After `ADD COLUMN` or `ADD ATTRIBUTE`, the name of a parameter, of an outer column or of an ordinality meant the new field in the copy.

**Cause:** Only relations in `FROM` had their new columns hidden.

**Fix:** A function in `FROM` whose row type has changed gets a list of aliases, as a relation does. Where its columns are taken by position, a subquery hides the new ones. A parameter gets its number if any row type in the text has a field of its name. The function's whole row now has the fields that its type has, in the original too, where it had kept the old ones.

**Test:** `a_functions_whole_row_has_the_fields_of_its_type`, `a_new_field_of_a_functions_rows_takes_no_name` and `a_new_field_takes_no_alias_of_an_ordinality` in `crates/sql/tests/sessions/remade_definitions.rs`.

**Cost:** None known.
