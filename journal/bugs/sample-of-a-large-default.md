# Statistics of a column with a large default aborted every node

**Found by:** testing.

**Cases:** `strain/statistics-abort-every-node`

**How it showed:** After `ADD COLUMN` with a default of 10 kB on 200,000 rows, each node aborted 5 s after it had read the table, and again after a restart.

**Cause:** A sample was bounded by its stored bytes, and those rows don't store the default. All values were then encoded into one buffer to learn their mean width.

**Fix:** A sampled row counts with the defaults that it may gain, and values are measured one at a time.

**Test:** `tests/cli/memory.rs`: `statistics_are_gathered_of_a_large_default_that_no_row_stores`.

**Cost:** Such a table's sample has fewer rows.
