# `COPY` dropped a last line of `\.`

**Found by.** Testing.

**Cases.** `sessions/copy-drops-last-line`

**How it showed.** A CSV file whose last value was `\.`, with no line end, loaded without that row.

**Cause.** Any such line was taken for the end marker.

**Fix.** The marker needs its line end. Without one it is a value in CSV, and `22P04` in the text format.

**Test.** sql `copy::an_end_marker_needs_its_line_end`.

**Cost.** None.
