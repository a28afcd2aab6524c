# A copy of a database wrote into the original's block server

**Found by.** Tests of block servers.

**Cases.** `block-servers/copy-writes-into-the-original`

**How it showed.** A copy ran without one replica and one block server. Part of its `UPDATE` appeared in the original's table.

**Cause.** A block server proved its database by the runs of the root that it knew, and those included the ones saved in its folder. For the absent replica, that was the original's live run. The copy's map still had the original's address for the absent server.

**Fix.** A fingerprint has only the runs that the process has met itself. Saved witnesses are evidence of a rollback, and no longer credentials. That also stops a copy from reading the original's later blocks.

**Test.** storage `slices::twins::a_copy_that_lacks_a_mirror_and_a_server_does_not_turn_to_the_originals`.

**Cost.** None.
