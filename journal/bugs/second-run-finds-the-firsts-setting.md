# A rerouted call found a setting that its first run had named

**Found by:** tests of rerouted calls, before any release.

**How it showed:** A routine wrote a row only while `current_setting('app.greeted', true)` was null, and then set it. Rerouted, it found an empty text, and committed without the row.

**Cause:** As in PostgreSQL, a custom setting's name outlasts a rollback. That also held for a rollback of which the client never hears.

**Fix:** Every such rollback, whether of a departure, of planning ahead or of a fetch, now restores the settings exactly.

**Test:** sessions `departures::the_second_run_finds_no_setting_that_the_first_has_named`.

**Cost:** None.
