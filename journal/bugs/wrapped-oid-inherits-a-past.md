# A temporary object inherited the past of its OID

**Found by.** Testing.

**Cases.** `suspects/wrapped-oid-inherits-a-past`

**How it showed.** Once temporary OIDs had come round, a new sequence had a dropped one's `currval`, and a new table a dropped one's counts.

**Cause.** Both are kept by OID, and nothing tells them of a drop.

**Fix.** The session and its node forget both when they give the OID to a new relation or index. Counts that another node has kept of the dropped table still show in `pg_stat_user_tables`.

**Test.** sql `temporary::an_oid_that_comes_round_again_has_no_past`.

**Cost.** None.
