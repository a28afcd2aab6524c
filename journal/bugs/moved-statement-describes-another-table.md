# A moved statement described another tenant's table

**Found by:** reading the uses of unchecked plans, after [the audit log's bug](audit-names-another-tenants-table.md).

**How it showed:** The first row description after a move had the OID of a table in another session's schema. The rows were right.

**Cause:** A statement woke with any session's plan that had its types, and a portal is described before its plan is checked. A reply is recognized in an errand's receipt by those OIDs too, so by reading, such a session could also be reset where it should have been answered.

**Fix:** It takes only a plan for its own role and search path.

**Test:** the proxy's `domains::a_moved_statement_describes_its_own_sessions_table`, which failed without the fix.

A session's own last plan [did the same](portal-describes-another-tenants-table.md).
