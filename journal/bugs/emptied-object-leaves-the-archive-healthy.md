# An archive stayed healthy with an emptied object

**Found by:** tests of archives.

**Cases:** none.

**How it showed:** One piece of the log was cut to no bytes, as a file system's repair may leave it. `/health` stayed 200, and a restore failed.

**Cause:** The audit asked only whether each object was there. No record has the lengths of a stream's objects, and a right length proves nothing of the bytes.

**Fix:** The audit reads each object back and checks its frames, once, and again whenever the store shows another length, time or tag. Damage begins a new stream, as a loss does.

| Option | Why not |
| --- | --- |
| Record each object's length | It misses one that is replaced by as many bytes. |
| Remember the tag that the upload got | It trusts the store to have kept what it was sent, and not every listing has tags. |
| Read everything at each audit | A base may take hours. |

**Test:** `losses::an_archive_mends_objects_that_are_cut_short` and `..._replaced_by_others_of_their_length`, for each kind of object, with the planted `archive-reads-nothing-back`.

**Cost:** An archive downloads what it has uploaded, once.
