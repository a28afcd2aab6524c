# Savepoints used up a node's memory

**Found by.** Testing.

**Cases.** `guards/savepoints-abort-node`

**How it showed.** A session with 990 settings made savepoints, each followed by a `SET`, until its node aborted.

**Cause.** Each kept a copy of all the settings, which was too small ever to be refused.

**Fix.** Past a few dozen, a savepoint asks for room, and gets `53200` if the node has none.

**Test.** sql `no_room::savepoints_and_settings_need_room`.

**Cost.** None.
