# Outdated and unshared plans filled a small node

**Found by:** testing.

**How it showed:** On a node of 256 MiB under DDL, 40 sessions with 100 prepared joins each got `53200` for about a quarter of their statements.

**Cause:** Each prepared statement kept the plan of its own last run. DDL outdated that plan, but only the statement's next run freed it, so a text had about as many plans as sessions.
Also, an emptied cache forgot the texts that sessions still had prepared, so later sessions parsed and planned their own. That was the first guess, but mending it alone left over half of the refusals.

**Fix:** The statements of a text hold their plan in one place, and the first session to plan again replaces it for all, if no client could tell the difference. A worker finds a text for as long as any session has it prepared.

**Test:** `test_sessions_go_on_sharing_their_plans_through_ddl`, and `protocol::sessions_share_a_prepared_statement_that_the_cache_has_forgotten`.

**Cost:** An uncontended lock for each use of a prepared statement's plan.
