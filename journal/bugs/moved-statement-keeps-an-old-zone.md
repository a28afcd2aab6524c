# A moved statement kept the time zone of a plan that no longer held

**Found by:** the tester of plans.

**Cases:** `plans/moved-statement-keeps-an-old-zone`

**How it showed:** A session prepared `at >= '2030-01-01'` for a tenant in Tokyo, was moved, and set New York's zone and schema. It got Tokyo's total, where one that stayed got New York's.

**Cause:** A statement woke with the reading of its last plan, whatever had changed since that was made.

**Fix:** The reading travels with a digest of what its plan rested on: the role, the search path and the versions of the definitions. If the new plan's differs, the statement is planned under the session's own settings. The digest follows the parameters' domains, where 0.9.0 reads no further, so it needs no level.

**Test:** `a_moved_statement_keeps_its_reading_only_while_its_plan_would_hold` in `crates/proxy/tests/proxied/readings.rs`.

**Cost:** One digest for each plan of a proxied statement that has read a literal by the zone or the clock. Not measured.

**Left:** A statement that a node of 0.9.0 has planned has no digest, and wakes with its reading once more. The version of the roles and schemas is one for all databases, so after a new schema in another database, a moved statement reads its literals anew where one that stayed does not.
