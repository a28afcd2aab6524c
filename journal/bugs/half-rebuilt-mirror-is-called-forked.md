# A half-rebuilt mirror is called forked after all three restart

**Open.** No fix was built.

**Found by:** the simulator, at seed 3014915 of 388f378 with `--stack blocks`.

**How it shows:** All three mirrors stop while one is being rebuilt, and that one holds an append which the others lack. It comes back `forked`, though no
disk was rolled back. The other two serve. The append was never confirmed, so nothing is lost.

**Cause:** That mirror founds the epoch that gives its seat up (`await_voters`), and enters it only at its next survey. The others have noted their restart
by then, and a survey leaves out a mirror that is an epoch behind. So the note lacks its run, and its append is past the note.

**What was considered:** Counting an epoch's founders as having taken part in the note would weaken the guard against a later snapshot. Entering the epoch
at once would leave a race with the others' surveys. Entering it before the others might close that, but needs a proof for a founder that then stops.

**The way on:** Start that mirror on an empty folder.

**Test:** `a_half_rebuilt_mirror_with_an_unconfirmed_append_is_rebuilt_after_all_have_restarted`, in `crates/storage/tests/storage/false_forks.rs`, is
expected to fail.
