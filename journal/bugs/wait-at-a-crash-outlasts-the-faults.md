# Open: a simulated client waits 8 s on a node that has crashed

**Found by:** the simulator's `upgrade` workload with the fresh seed 9400015, alone among 60.

**Cases:** None.

**How it shows:** The check of availability fails. A direct client sent a request just as its node crashed, and got nothing until its own patience of 8 s ended. The node was serving again 0.1 s later, and the other clients went on.

**Cause:** Not traced. If that crash cut the power after the request had arrived, nothing would reset the connection, and the checker would be wrong to count that wait.

**Fix:** Open.

**Test:** None.
