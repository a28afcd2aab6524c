# With one copy, one absent block server can keep every node from starting

**Found by.** The tester of block servers.

**Cases.** `block-servers/lost-server-stops-every-node`

**How it showed.** With 400 tables and one server of three away, a restarted node never answered `select 1`. It joined again every 2 s, and each life left a log that could not be retired.

**Cause.** The catalog and the table locks grow out of the first extent, into slices. A start and a log-in read them, and the `40001` ends the life.

**Fix.** Open. The system trees need blocks of their own on the root, and a migration that moves those that exist. Keeping the life and trying again would only stop the logs from piling up, and other members wait for one that has not opened its database.

**Test.** Its cases, in `tests/cases`.

**Cost.** None yet.
