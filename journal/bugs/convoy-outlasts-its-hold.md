# A convoy of locking pipelines outlasts the hold that caused it

**Found by:** `overload::nor_does_it_among_pipelines_that_lock_their_rows`, which began to fail at 6f1d7a24.

**Cases:** None.

**How it showed:** 2,000 clients on eight nodes lock hot rows in pipelines, and one row is held for 2.5 s. Two seconds after its release, the rate should be over half of what it was. At 900b6778 it was 0.39 and 0.45 of that in two of ten seeds, and 0.59 to 1.40 in the others.

**Cause:** Not traced. Seeds that pass show it too: four seconds later, three of them made under half the rate of a run that had recovered. Without the catalog read that 6f1d7a24 adds to the set-up, another seed of the ten fails. Earlier commits were not tried.

**Fix:** Open.

**Test:** That one, which is expected to fail, with its limit and workload unchanged. It tries 30 seeds, beginning with its old one. Early in 0.9.0 all of them passed, with 0.52 to 1.53 of the earlier rate, though nothing had been aimed at the convoy. Since pacing by congestion, five of the 30 fail, with 0.29 to 0.48. One of ten also failed with the pace capped at its old 2 ms. So it has probably become worse, by a change that was not traced.

**Cost:** None yet.
