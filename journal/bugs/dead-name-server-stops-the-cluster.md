# One dead name server stopped every new connection

**Found by.** Testing.

**Cases.** `network/dead-name-server-stops-the-cluster`

**How it showed.** An evicted node never rejoined, and a restart of storage stopped the cluster.

**Cause.** Each dial looked its name up within its own timeout, which was shorter than the resolver's 5 s, and threw the late
answer away.

**Fix.** A look-up outlives its caller. One that fails, or takes over 50 ms, gives way to the name's last answer.

**Test.** host `os::names::tests::a_slow_look_up_gives_way_to_the_last_answer_and_serves_the_next_caller`.

**Cost.** After a name has moved, one dial may go to its old address.
