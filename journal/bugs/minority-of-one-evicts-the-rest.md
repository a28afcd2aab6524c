# A node without TCP outlasted all the others

**Found by:** testing.

**Cases:** `network/minority-of-one-evicts-the-rest`

**How it showed:** One node lost its connections to four peers in turn. Each time the healthy end was evicted, and it ended up serving alone.

**Cause:** A member counted every node whose heartbeats it heard as reached, even joiners that could not connect to it.

**Fix:** A joiner's heartbeat names the members whose probes fail, and those don't count it. The lone member then finds itself in a minority, and ends
its life.

**Test:** `a_node_that_loses_its_connections_one_by_one_does_not_outlast_the_others`. The planted bug `heartbeats-alone-make-a-half` is the old rule.

**Cost:** Until it is down to under half, the healthy ends still lose the ties. If no two of three nodes can connect, none serves for long.
