# The upgrade to 0.9 made a stored `'{30}'` zero days

**Found by:** the tester of plans and values.

**Cases:** `plans/upgrade-zeroes-a-views-interval`

**How it showed:** A view with `coalesce(terms, '{30}')`, over an array of an `interval day` domain, gave 30 seconds under 0.8.0 and zero under 0.9.0. PostgreSQL gives 30 days. The check of level 3 also wrote that zero into generated columns.

**Cause:** 0.8.0 recorded the literal as 30 seconds. 0.9.0 [lends the domain to the other branches](array-text-is-cut-to-its-domain.md), and fitted the recorded value to it.

**Fix:** A recorded array of intervals that has no cast still counts as untyped among branches. If it is lent a domain, `reread_intervals` reads its text under that domain's fields. A dump shows the new value. The checks of level 4 compute generated values anew, and rebuild indexes.

To keep 0.8.0's seconds was the other choice. But no mark says which release recorded a text, and those seconds were wrong too.

**Left:** A single recorded interval, as in `array_append(coalesce(terms, '{}'), '30')` from 0.8.0, keeps its seconds, since a constant has no room to say which literal it came from.

**Test:** cli `revised::intervals_that_were_recorded_without_their_domain_are_read_as_its_days`, on backups that 0.8.0 and 0.9.0 made.

**Cost:** None known. Speed was not measured.
