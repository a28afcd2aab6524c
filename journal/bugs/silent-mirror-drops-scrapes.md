# A frozen mirror made scrapes fail

**Found by:** tests of the operator's tools.

**Cases:** `silent-mirror-drops-scrapes`. Its script was lost, so it was reproduced from the name.

**How it showed:** While a mirror was frozen, callers of `/metrics` who came close together got no answer.

**Cause:** Each took its own turn, which waited a second for that mirror, and a request is dropped after 3 s.

**Fix:** All who are waiting when the figures are counted get that answer. Nobody gets figures from before they asked.

**Test:** `a_frozen_mirror_costs_no_scraper_its_answer` failed without the fix.

**Cost:** None. A scrape still takes up to about a second while a mirror is silent.
