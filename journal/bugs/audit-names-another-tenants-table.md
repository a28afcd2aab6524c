# The audit log named another tenant's table

**Found by:** the audit of 0.9.0. No release had the log.

**Cases:** `audit-names-another-tenants-table`

**How it showed:** Two users sent one text, each with its own search path. Bob's forwarded update of `bob.card` was entered with `ann.card`. With `log_statement = mod`, the same plan decided whether there was an entry at all.

**Cause:** A session sends an errand by guessed plans: any session's last one for an unnamed statement, and its own last one for a named one. The home checked only their parameters and columns. But the entry, and whether the errand got a place for its receipt, also went by the guess.

**Fix:** An unchecked plan decides only blocks and routes. An audited session checks its plans before it enters and sends them. DDL or `set_config` can still come between, so the order has a digest of what each entry took from its plan, and the home runs no plan that differs. Nor does it run one that may write, for an origin that expects no write.

**Test:** the proxy's `audit::forwarded_work_is_entered_by_a_plan_that_holds_for_its_session` and `a_home_runs_only_what_has_been_entered`. Both failed without the fix.

**The other uses:** A tail checks its plans before it begins. Parameters that were decoded ahead are used only for types that every plan reads alike. Read-only transactions, rights and statistics go by the plan that runs. A moved statement's description [did not](moved-statement-describes-another-table.md).

**Cost:** One check of each plan at the origin, only in sessions whose queries are audited.
