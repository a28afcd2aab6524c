# Odd text got another value than in PostgreSQL

**Found by:** testing.

**Cases:** `connectors/wrong_odd_text_is_read_otherwise`

**How it showed:** `':30'::interval` was 30 minutes, and not 30 seconds. `to_date('123', 'DDD')` gave a day of 1 BC, and `to_number('+-70.3', 'S9,990.00')` was negative. Nearby inputs showed more: a day of the year beside a month or an ISO week, and week 0.

**Cause:** A colon could begin a time of day. A template's field counted as given even if it was 0, and a day of the year was either ignored or added. Any minus made a number negative, though a plus had come first.

**Fix:** Such a colon is punctuation. A date is built in steps, and a day of the year fills in only what is missing. The first sign counts. The upgrade checks each index, check and generated column that has such an interval. The two functions are not immutable, so nothing stored calls them.

**Test:** `crates/values/tests/cases/odd_text.txt`, which has PostgreSQL's answers, and `rolls::an_index_with_an_interval_that_is_now_read_otherwise_awaits_its_check`.

**Cost:** `':'` and `'-:30'` are no longer intervals. Values that were stored from odd text can't be told from others.
