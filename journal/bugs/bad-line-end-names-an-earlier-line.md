# A wrong line end in CSV was reported at its record's first line

**Found by:** the comparison, once its CSV had line breaks in quotes.

**Cause:** Those breaks were counted only for a record that had been read whole.

**Fix:** They count for this error too, as in PostgreSQL.

**Test:** `tests/compare.sh answers`, whose seed 3 differed.
