# A source whose disk was put back left a gap

**Found by:** tests of `baton follow`, before its first release.

**Cases:** none.

**How it showed:** The source's disk went back to a snapshot while no follower ran, and its log then grew past the target's position. `--finish` succeeded. The target kept 2,000 undone payments, and lacked 100 new ones.

**Cause:** The follower knew the source by its timeline, its slot and the length of its log. A snapshot keeps the first two, and the third recovers.

**Fix:** The stream starts at what the slot has confirmed, which went back with the disk. Up to the target's position it is only read, and must end with the transaction that was applied last: the same position, and the same microsecond. Nothing is confirmed until then. A copy that is taken up again is ahead of the slot, and the stream can't vouch for it. So its position is first noted in the publication's comment.

| Option | Why not |
| --- | --- |
| Require the slot to be exactly at the target's position | It is behind after any crash of the follower or of the source. |
| Never confirm the last transaction, so that it always comes again | An idle database would hold the log, and PostgreSQL's shutdown waits for the confirmation. |
| Write each position to the source before applying | It is a commit on the source for each batch. |

**Test:** three in `tests/clients/test_follow.py`, from `test_a_source_whose_disk_was_put_back_is_a_gap` on, and `what_the_slot_has_not_confirmed_must_end_as_it_was_applied`.

**Cost:** A follower that starts is sent again what the slot has not confirmed. That is about a second's changes, or more after a crash of the source.
