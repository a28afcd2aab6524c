# A publication that was dropped and made again hid its own transaction's changes

**Found by:** a test of the guarantees, from the manual.

**Cases:** none.

**How it showed:** One transaction dropped a publication, updated a row, and made the publication again. The consumer got neither the update nor an error.

**Cause:** The sender forgave any drop that the same transaction had made good. That rests on the locks which keep other writers out meanwhile, and those don't stop the transaction itself.

**Fix:** A session counts its changes of rows, recorded or not, and the records of a drop and of a creation carry that count. A drop is forgiven only if the two are equal. As in PostgreSQL, a change of any table in between gives `42704`.

**Tests:** `feed_definitions::a_publication_that_is_made_again_hides_no_change_of_its_own_transaction`.

**Cost:** One increment for each row that is written.
