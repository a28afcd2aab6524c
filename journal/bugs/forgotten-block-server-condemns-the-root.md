# A block server that missed a wanted rollback condemned the root

**Found by:** testing.

**Cases:** `block-servers/forgotten-block-server-condemns-the-root`

**How it showed:** A database was put back to a snapshot while one block server was down, and took new commits. When that server returned, the root exited as an older copy, and refused every later start. Its error named `--accept-older`, which a root with block servers refuses.

**Cause:** The server had seen what the root lacked, and the root believed any such witness for good. It did not weigh that half of all seats had trusted it since, and that it had served.

**Fix:** A mirror that admits a node notes the block servers' folders that have not greeted its run. It saves that list from level 3 on, and strikes a folder off when it greets. A folder on the list that has seen a run which the mirror lacks is refused, and raises no doubt, so only that server exits. That run admitted no node before half of the seats trusted it, and half trust this one, so they were put back with the root. If both other mirrors agree with the server, and have its record, it is the one mirror that is older, and the server tells it so as before. The root's error no longer names an option that it refuses.

| Other design | Why not |
| --- | --- |
| Go on after any rollback, once a node has been admitted (`1fd6094e`). | Seats learn of a run's commits seconds late, or not at all while they are away. So an accident could pass for a wanted rollback, and the database went on without confirmed commits where 0.8.0 stopped. |
| Also require that the snapshot had no member. | The last node to stop stays in the view, so no real snapshot passed. |
| No block server may accuse a root. | After an accidental rollback of a few seconds, half of the seats may not know, and nodes would be admitted. |
| The root asks whether half of the seats trust its present run. | After a cold start the forgotten server may be the first to come. |
| The server compares the two histories. | It keeps only the last run that it saw, so it can't tell where they parted. |
| The operator lifts the doubt. | The database would still stop first. |

That rule let an accident pass for a wanted rollback, and left no way on after a snapshot of a running database. [A later fix](older-root-outvotes-its-witness.md) narrowed it, and lets the operator lift the stop.

**Test:** `a_server_that_missed_a_wanted_rollback_only_exits`, on one mirror and on three, with a server that was down or frozen. On one mirror it catches the planted `root-believes-a-server-that-it-left-behind`. The rule for one older mirror has no test of its own.

**Cost:** See the later fix.
