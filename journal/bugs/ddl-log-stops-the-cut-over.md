# An event trigger stopped the cut-over

**Found by:** a tester of `baton follow`.

**Cases:** `moves/ddl-log-stops-the-cut-over`

**How it showed:** With a trigger that logs DDL under a serial key, `--finish` failed with a duplicate key each time.

**Cause:** The follower made and dropped its publications as an ordinary session, before the sequences were set.

**Fix:** Its own DDL runs as a replica wherever it is a superuser, and it drops no publication that isn't there.

**Test:** `test_the_followers_ddl_fires_no_event_trigger` in `tests/clients/test_follow_obstacles.py`.

**Cost:** None known.
