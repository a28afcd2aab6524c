# A quick restart counts as two lost nodes

**Found by.** Seed 29 of the simulator's `partitions`, one of 60, on a build from just before `d9ae64b6`. The `Continuity` checker failed it.

**How it showed.** A pipeline through the proxy got `40001`, and then its connection was closed. Nothing was lost or done twice.

**Cause,** read from the log and the code, and not proved. A node died, and half a second later all did. One came back at its old address, and the proxy seated 23 sessions there
while it still knew that address as the earlier life's. On hearing the new view, it dropped those healthy sessions as lost. For a request that had met both deaths, that made three losses,
so the proxy no longer kept it (`MOST_LOSSES`), and the next node ended the session.

**Suggested fix.** Go by the life that seated a session, and not by the one that the proxy had dialled. There is no test yet, since the seed means another run after any change.
