# A post could wait 64 ms for its leaf

**Found by:** Ferrowing's direct pipelines, flat out on three nodes with 64 connections.

**Cases:** None.

**How it shows:** One transaction in some hundred thousand waits about 70 ms for an answer, with no fault. It looked new, but in three alternating runs each, 0.8.0 had one wait of 73 ms and 0.9.0 one of 69.

**Cause:** With probes, both such waits in 50 s were posted inserts, whose home waited over 55 ms to pin the leaf. A pipeline keeps its leaves for up to 64 ms against younger requests. A post asks with the age of its arrival, and not with its sender's, so wound-wait can't break a circle that has a post in it. That such a circle formed is inferred, and was not seen.

**Fix:** From level 4, a pipeline's post carries the pipeline's age, in a new message, and its home asks for the leaf with that. So it takes the leaf from any younger pipeline, as its sender would have.

**Test:** transactions `posts::a_pipelines_post_does_not_wait_for_a_leaf_that_a_younger_one_keeps`, which fails without it. The waits on real processes were too rare to count again.
