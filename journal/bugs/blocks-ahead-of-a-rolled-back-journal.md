# A server started with blocks that were newer than its journal

**Found by:** a lead from testing.

**Cases:** none.

**How it showed:** A folder whose journal and control files had been rolled back together started with no complaint, with blocks whose log was gone.

**Cause:** Only the journal and the control record vouched for each other. Nothing in the blocks' files named either.

**Fix:** Each staged batch names the durable end of the journal, and a server whose journal is shorter refuses to start.

**Test:** `a_journal_that_is_rolled_back_with_the_control_files_to_before_the_blocks_is_refused`. The planted bug `blocks-may-be-ahead-of-the-journal`
is the old behaviour.

**Cost:** Up to 10 bytes in each batch, as part of format 4. `--accept-older` doesn't open such a folder, which may hold part of a transaction.
