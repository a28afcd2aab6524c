# A moved statement took another session's domains

**Found by:** the audit of 0.9.0. Two tenants' domains were mixed up in no release. The cases after a migration were in 0.8.0, whose plans changed their domains then in any case.

**Cases:** `moved-statement-rounds-its-parameter`

**How it showed:** Each schema had its own domain for money, and all sessions prepared the same `INSERT`. After a move, one stored 1.000 for 1.499. A statement that had been prepared before a column got a domain also began to round when it moved, and one that was forwarded skipped its parameter's check.

**Cause:** Since [an earlier fix](shared-parameter-is-still-rounded.md), a plan hands its parameters' domains on to the next. But a statement travelled with its base types only, and woke with any session's plan that agreed in those. The digest by which a forwarded statement's plan is recognized lacked them too.

**Fix:** All that one plan hands on to the next travels with the statement from level 3, and another session's plan is taken only if it agrees in all of that. One that was sent at level 2 is planned in its own session. The digest has the domains.

**Test:** the proxy's three `domains::` stories. Each failed without the fix.

**Cost:** Five bytes or so for each statement that the proxy keeps. Before `baton finalize`, a moved session's first call of a statement isn't forwarded. Between releases the digests differ, so a statement with a domain parameter isn't forwarded there either, and its lost reply becomes a reset.
