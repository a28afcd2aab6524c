# `COMMIT` raised no error after a `CLOSE` had met the abort

**Found by.** Tests of the clients and of the fixes to sessions.

**Cases.** `close-hides-an-aborted-block`

**How it showed.** After another session's `baton_outcome`, a `CLOSE` got `40001`, which a generator's clean-up swallowed. `commit()` then
returned for a payment that was gone.

**Cause.** A block remembered only a clean-up's `57014`.

**Fix.** It remembers any error of the cluster.

**Test.** `crates/sql/tests/sessions/interruptions.rs`: `a_block_whose_clean_up_met_its_abort_does_not_commit_silently`.

**Cost.** None.
