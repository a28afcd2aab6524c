# A renamed publication left a silent gap

**Found by:** tests of the change feed, before its first release.

**Cases:** none.

**How it showed:** A lagging consumer that went on under a publication's new name got none of the changes from before, and no error.

**Cause:** Each change in the stream names its publications as they were called at the time.

**Fix:** `RENAME` gets `0A000` while the database has a slot. To allow it, the stream would have to carry OIDs.

**Test:** `feed::a_publication_keeps_its_name_while_there_is_a_slot`.

**Cost:** PostgreSQL allows that rename.
