# The upgrade gave up on generated values, and only its log said so

**Found by:** reading the upgrade. It was a known issue of 0.6.0.

**How it showed:** A generated column kept the values of an earlier meaning of its expression, for good, if a lack of memory or a failed read outlasted seven seconds of tries.
If a constraint refused a new value, or a row referred to an old one, the same happened. In both cases `baton check` said that all was sound.

**Cause:** The upgrade marked the whole database as checked, whatever had become of each table. No check compared a generated value with its expression.

**Fix:** A column records the rules by which all its values are right, and only a whole pass raises that. After a cause that may pass, the table is listed in the catalog, and the oldest member
tries again until it succeeds. It does so as an ordinary `UPDATE` would, beside the table's writers. The upgrade's own exclusive lock would have closed a table with one damaged block at every try.
`baton check` compares every generated value with its expression, whatever its column records, and names the rows.

**Test:** The four in `tests/cli/generated.rs`, which all failed before, and `generated_values_are_computed_anew_beside_writers_once_a_lasting_lack_of_room_has_passed`.
The tests of `leftovers.rs` that open backups with such rows expected the check to pass over them. They now expect it to name exactly those rows.

**Cost:** `baton check` reads a table with generated columns once more. One refused row still keeps the table's other stale rows as they are, until the owner's `UPDATE`.
