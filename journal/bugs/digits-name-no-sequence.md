# A sequence whose name is all digits was not found

**Found by.** A lead from earlier tests, which the work on the fix ran on PostgreSQL 15.

**Cases.** None. The test has the statements.

**How it showed.** With a sequence called `"123"`, `nextval('123'::text)` and `nextval(relname::text)` got `42P01`, and so did each insert under such a default.

**Cause.** So that `nextval($1)` would take an OID, 0.4.0 read all text of digits as one. PostgreSQL does that only for a bare literal or a `regclass` parameter.

**Fix.** A bare literal of digits is an OID. Text is a name, and an OID only if it names nothing, since a parameter of no stated type is still text.

**Test.** `crates/sql/tests/scripts/sequences.sql`, from "Text of digits is a name".

**Cost.** An OID that is sent as text is first looked up as a name.
