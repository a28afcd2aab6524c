# A long reply within a pipeline's tail brings a `40001`

**Found by:** tests of hot rows.

**Cases:** `hot-rows/flushed-tail-gets-40001`.

**How it shows:** A pipeline added to a row, inserted 40 KB with `RETURNING`, and updated a missing row. It got `40001` at read committed, with no fault.

**Cause:** The flush gave up the means to run the tail again, but the tail went on.

**Fix:** A flush ends the tail. If that has made additions, it is run again with locks before anything is sent.

**Tests:** sessions `packets::a_long_reply_within_a_tail_brings_no_error`.

**Cost:** Such a tail runs twice.
