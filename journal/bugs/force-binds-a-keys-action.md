# `FORCE ROW LEVEL SECURITY` bound the triggers of a foreign key's action

**Found by.** Testing.

**Cases.** `roles/cascade-trigger-skips-forced-rows`, `routines/wrong_cascade_trigger_loses_rows.sql`

**How it showed.** A cascade deleted entries, and its `BEFORE` trigger's update missed the balances.

**Cause.** Only the action's own statement was free of policies. Nothing knew why the owner was acting.

**Fix.** An `Actor` holds the role and the reasons, and plans and bodies hold for one actor. During a key's action, `FORCE` doesn't bind a table's owner. Queued `AFTER` triggers run outside it.
An update that was missed leaves valid data, which `baton check` can't tell from right data.

**Test.** sql `rights::a_keys_action_lifts_force_for_the_owners_tables_and_only_meanwhile`.

**Cost.** None.
