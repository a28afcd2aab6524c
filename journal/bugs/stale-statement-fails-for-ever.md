# An outdated statement fails at its `Execute`, and not at its `Bind`

**Found by:** tests of applications.

**Cases:** `applications/stale-statement-fails-for-ever`.

**How it shows:** After `ADD COLUMN`, postgres.js got `0A000` for every later run of a prepared `SELECT *`. It prepares anew only after an error that comes before `BindComplete`.

**Cause:** A `Bind` left the check of its plan to an `Execute` that had arrived with it. `Describe` made none.

**Fix:** The replies to such a `Bind` are held until the plan has been checked, and are taken back if that fails. The check itself stays where it was, so that it is made once, under the statement's timeout. `Describe` checks the plan of a statement that returns rows.

**Tests:** sessions `packets::an_outdated_statement_fails_at_its_bind_or_its_description`.

**Cost:** A lone `Describe` of a statement takes its tables' locks, and a tick.
