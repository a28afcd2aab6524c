# A foreign key's action ran with the caller's rights

**Found by:** testing.

**Cases:** `guards/cascade-runs-with-callers-rights`

**How it showed:** A role with only `REFERENCES` had a superuser's `DELETE` run its `setval`, through a check on the child.

**Cause:** The action was bound as the child's owner, but functions asked for the session's role when they ran.

**Fix:** `Access::acting_as` makes the owner the role while the action runs, and `set_config` can't change the role then. Errors still show only what the caller may read.

**Test:** `crates/sql/tests/sessions/rechecks/foreign_keys.rs`: `an_action_runs_with_the_rights_of_the_childs_owner`.

**Cost:** None.
