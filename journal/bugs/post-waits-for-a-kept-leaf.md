# Open: a post can wait 64 ms for its leaf

**Found by:** Ferrowing's direct pipelines, flat out on three nodes with 64 connections.

**Cases:** None.

**How it shows:** One transaction in some hundred thousand waits about 70 ms for an answer, with no fault. It looked new, but in three alternating runs each, 0.8.0 had one wait of 73 ms and 0.9.0 one of 69.

**Cause:** With probes, both such waits in 50 s were posted inserts, whose home waited over 55 ms to pin the leaf. A pipeline keeps its leaves for up to 64 ms against younger requests. A post asks with the age of its arrival, and not with its sender's, so wound-wait can't break a circle that has a post in it. That such a circle formed is inferred, and was not seen.

**Fix:** Open. A post should carry its sender's age, which takes a new message. Letting every post of a pipeline that keeps leaves go first gave no such wait in 50 s. That is too few to tell, and its cost on many machines is unknown, so it was not kept.

**Test:** None.
