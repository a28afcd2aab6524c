# `baton up` died when its terminal had gone

**Found by:** testing. The orphans were a lead.

**Cases:** `operator/up-dies-without-its-terminal`

**How it showed:** After a log-out, the first death of a child took the whole cluster down. And a `baton up` that was killed in its first moments left
children running.

**Cause:** `eprintln!` panics if it can't write. A child tied itself to its parent without looking whether that had ended already.

**Fix:** All such lines go through one function that ignores errors. A child compares its parent with the ID that `baton up` gave it.

**Test:** `up_restarts_a_process_when_nobody_reads_its_standard_error` and `a_process_whose_up_ended_before_it_started_does_not_run`.

**Cost:** None.
