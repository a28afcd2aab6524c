# A next ID named a stranger's transaction

**Found by.** Testing.

**Cases.** `clients/next-id-survives-discard-all`

**How it showed.** Behind PgBouncer, a client got `baton_next_xact_id()` and lost its connection. The next client's payment took
the ID, so the first heard `committed` and never paid.

**Cause.** `DISCARD ALL` left the reserved ID with the session.

**Fix.** It aborts that ID.

**Test.** sql `endings::discard_all_aborts_an_unused_next_id`.

**Cost.** None.

**What no server can do.** A pool that sends nothing between two clients gives the node the same bytes as one client that takes an ID and then writes. `next_ids::a_pool_that_sends_nothing_between_two_clients_passes_no_id_on` shows that, and is expected to fail.
