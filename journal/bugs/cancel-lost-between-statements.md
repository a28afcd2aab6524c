# A cancel was forgotten as the next statement started

**Found by.** Testing.

**Cases.** `sessions/cancel-lost-between-statements`, `clients/cancel-lost-in-pipeline`

**How it showed.** A text or a pipeline ran to its end and committed after a cancel, or waited for as long as storage was silent.

**Cause.** Starting a statement's clock also cleared the cancel, so one that came between two checks, or while a pipeline fetched
its blocks, was never seen.

**Fix.** A cancel stands until its exchange ends, or the session waits for a client that has all its replies. Each statement and
each commit checks it first.

**Test.** sql `interruptions::a_cancel_that_comes_between_two_statements_stops_the_second` and
`a_cancel_that_comes_while_a_pipeline_fetches_its_blocks_stops_it`.

**Cost.** None.
