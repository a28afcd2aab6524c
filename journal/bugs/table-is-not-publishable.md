# `pg_relation_is_publishable` was false for every table

**Found by:** the tester of other programs that use the feed.

**Cases:** `abroad/table-is-not-publishable.sql`

**How it showed:** psql's `\d` left out a publication `FOR ALL TABLES`, and a query for the tables that can be captured found none.

**Cause:** The function was still the constant from before there were publications.

**Fix:** It is true for a user's table that is not temporary, and null for an OID that names no relation.

**Test:** sql `scripts::publishable`.

**Cost:** None.
