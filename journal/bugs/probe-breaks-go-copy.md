# A COPY from lib/pq failed if it had to wait

**Found by.** Tests of the clients.

**Cases.** `probe-breaks-go-copy`

**How it showed.** A `CopyIn` of over 64 KiB that waited half a second for a lock or for storage failed with `unknown response during CopyIn: 'S'`.

**Cause.** Behind a backlog, a node looks for a hang-up by sending a `ParameterStatus`. The protocol allows that at any time, but lib/pq doesn't during a copy.

**Fix.** During a `COPY FROM` it sends a notice at the level `DEBUG`, which is the only message that lib/pq skips there.

**Test.** pgwire `messages::a_copy_that_waits_gets_only_notices`. `a_hang_up_is_noticed_behind_a_waiting_copy` checks that the probe still does its job.

**Cost.** psql prints that notice twice a second while its `\copy` waits.
