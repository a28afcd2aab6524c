# A moved statement kept the time zone of a plan that no longer held

**Found by:** the tester of plans.

**Cases:** `plans/moved-statement-keeps-an-old-zone`, `moved-statement-rereads-its-dates`

**How it showed:** A session prepared `at >= '2030-01-01'` for a tenant in Tokyo, was moved, and set New York's zone and schema. It got Tokyo's total, where one that stayed got New York's.

**Cause:** A statement woke with the reading of its last plan, whatever had changed since that was made.

**Fix:** The reading travels with a digest of what its plan rested on: the role, the search path and the versions of the definitions. If the new plan's differs, the statement is planned under the session's own settings. The digest follows the parameters' domains, where 0.9.0 reads no further, so it needs no level.

**Test:** `a_moved_statement_keeps_its_reading_only_while_its_plan_would_hold` in `crates/proxy/tests/proxied/readings.rs`.

**Cost:** One digest for each plan of a proxied statement that has read a literal by the zone or the clock. Not measured.

**Left:** A statement that a node of 0.9.0 has planned has no digest, and wakes with its reading once more.

**The fix's own bug,** which a tester of the fix found: the digest had the version of the roles and schemas, which is one for all databases. After a new schema in another database, a moved statement read its literals anew, and one that stayed did not. A session's first temporary table did the reverse. The digest now has a checksum of that database's own directory, which each node computes once for each change of it, and the version only while the session has a temporary schema. The same test has both, and fails with the version planted.
