# Copies of a database issued the same transaction IDs

**Found by:** the review of the documents.

**Cases:** None.

**How it showed:** After a rollback of the folders, or a start from snapshots, `baton_outcome` called a lost transaction committed, since a new one had its ID. Two restores did so if their skips met.

**Cause:** Every life counted from zero, and databases that share a past give their next lives the same numbers.

**Fix:** A life begins at the first ID of a random outcome block, among the first 2^22. No format changes, so 0.7.0 reads such IDs too. Skipping lives at each cold start would use them up. A start that follows the clock would make two copies that run side by side meet within minutes.

**Test:** transactions `faults::a_life_that_has_the_number_of_a_lost_one_does_not_answer_for_its_transactions`, which must fail with the bug planted.

**Cost:** A life has up to a quarter fewer IDs, and a pending addition takes a few more bytes.

**Still open:** Two lives of one number that each issue n IDs overlap with a chance of about n in 120 billion, and at least 1 in 4 million. No fix can make that zero: two copies have the same state and may have the same clock, so only chance separates them, and an `xid8` has 64 bits.
