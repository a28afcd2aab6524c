# A long `EXECUTE` can't be fetched in pieces

**Found by:** tests of the fixes to sessions. No release had it.

**Cases:** `repairs/long-execute-cannot-be-fetched`.

**How it shows:** A report of 100 MB, read through `EXECUTE` with a fetch size, got `54000`. Release 0.7.0 and PostgreSQL give all of its rows.

**Cause:** The fix for [an `EXECUTE` that stops early](execute-with-a-row-limit-stops-early.md) ran every `EXECUTE` to its end, and kept its rows in memory.

**Fix:** Only a query that may have effects is run ahead. Any other is suspended, like a query that is sent by itself.

**Tests:** sessions `portals::an_execute_that_only_reads_may_be_longer_than_a_portal_keeps`.

**Cost:** An error in a later row of such a query comes when that row is fetched. PostgreSQL gives it at the first fetch.
