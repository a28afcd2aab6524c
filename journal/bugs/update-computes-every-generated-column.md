# An update computed generated columns that it had no cause to touch

**Found by.** Testing.

**Cases.** `routines/wrong_update_computes_generated_anew.sql`, `suspects/wrong_trigger_sees_a_forged_generated_value.sql`

**How it showed.** After a fee's function was replaced, archiving a payment doubled its fee. A `BEFORE UPDATE` trigger saw what another had put in a generated column.

**Cause.** Each write computed them all, and they were cleared only before the first trigger.

**Fix.** The list that decides `UPDATE OF` also decides which are computed. They are cleared before each trigger.

**Test.** sql `scripts::code_runs` and `declared_types::an_upsert_keeps_a_generated_value_and_default_computes_it`.

**Cost.** None.
