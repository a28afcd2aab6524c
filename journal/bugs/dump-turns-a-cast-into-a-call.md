# A dump turned a cast into a call

**Found by:** the tester of the operator's tools.

**Cases:** `dump-turns-a-cast-into-a-call`

**How it showed:** A view and a generated column cast with `money_t(amount)`, and the domain was renamed to `cents`, which was also a function. The dump loaded with no error, and gave 25,000 for 250.

**Cause:** Such a cast was shown as `CAST` only if a function had its name as first written.

**Fix:** It is always shown so. In the reverse case, PostgreSQL takes a call for a cast to a later type of its name, so such a call now shows the types of its arguments.

**Test:** sql `remade_definitions::a_cast_in_the_form_of_a_call_stays_one_when_its_type_takes_a_functions_name` and `a_call_names_its_arguments_type_once_a_domain_has_its_name`.

**Cost:** None.
