# A forwarded payment that failed is called committed

**Found by:** tests of hot rows, and the review of its find.

**Cases:** `hot-rows/forwarded-refusal-is-called-committed`, `review/cancelled-errand-is-called-committed`.

**How it shows:** A forwarded call wrote, and then raised an error or was cancelled. After the session's next write, `baton_outcome` called the failed call's ID `committed`.

**Cause:** The guest writes under an ID of its own. The origin kept the promised one for its next writer unless the errand had committed.

**Fix:** The guest says whether it had written, behind a raised error or as the reason of a decline. `fail_pipeline` then spends the ID. Release 0.7.0 ignores both additions and sends neither.
Without that word, the ID is [aborted as after any failure](unused-next-id-passes-on.md), so the answer is true at both levels. An errand that the origin runs again keeps its ID.

**Tests:** sessions `next_ids::an_errand_that_writes_and_then_fails_spends_its_id`, `next_ids::an_errand_that_its_own_node_runs_again_keeps_its_id`.

**Cost:** None.
