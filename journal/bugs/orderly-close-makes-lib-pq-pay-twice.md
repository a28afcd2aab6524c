# lib/pq sent a committed statement again

**Found by.** Testing.

**Cases.** `sessions/go-sql-pays-twice`

**How it showed.** After a short freeze, one `db.Exec` paid twice and returned success.

**Cause.** A node that didn't know a commit's outcome closed the connection in good order. lib/pq takes that for a statement that
never ran. The kernel closed a killed node's connections in the same way.

**Fix.** A session's socket resets on closing, unless the session has ended with no commit unanswered. That covers a killed
process too.

**Test.** cli `nodes::a_killed_node_resets_its_connections`. The simulator's clients count an orderly end as an abort, so
`outcomes::a_node_that_does_not_know_an_outcome_hangs_up_and_does_not_call_it_aborted` and the sweeps check it.

**Cost.** Two more system calls for each connection, not measured. A proxy may still turn the reset into an orderly end, as
[HAProxy did](proxy-hides-a-reset.md).
