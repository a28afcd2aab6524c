# A move gave a statement's literal an earlier meaning

**Found by:** the audit of 0.9.0. 0.8.0 had it too.

**Cases:** `move-revives-an-old-literal`

**How it showed:** `at >= '2020-01-01'` was prepared in Tokyo's time zone, and planned again in UTC after an `ALTER TABLE` or a change of search path. After a move it meant Tokyo's midnight again.

**Cause:** The proxy was sent a statement's definition, with how its literals were read, only when its name was made.

**Fix:** A new plan that changes anything which travels with the definition has that sent again.

**Test:** the proxy's `domains::a_moved_statement_reads_its_literals_as_its_last_plan_did`, which failed without the fix.
