# An index that could no longer be computed stopped every start

**Found by.** Tests of the operator's tools and of the fixes to storage.

**Cases.** `upgrade-never-serves`

**How it showed.** A partial index that compares records of unlike types now gives `42804`. The upgrade's check of it failed at every start,
so no node served. No release had it.

**Cause.** The check knew a short list of errors as a row's fault.

**Fix.** Every error but the cluster's own trouble counts so.

**Test.** `tests/cli/upgrade.rs`: `an_index_that_can_no_longer_be_computed_does_not_stop_the_upgrade`.

**Cost.** None.
