# A next ID named a stranger's transaction

**Found by.** The tester of `clients`.

**Cases.** `clients/next-id-survives-discard-all`

**How it showed.** Behind PgBouncer, a client got `baton_next_xact_id()` and lost its connection. The next client's payment took
the ID, so the first heard `committed` and never paid.

**Cause.** `DISCARD ALL` left the reserved ID with the session.

**Fix.** It aborts that ID.

**Test.** sql `endings::discard_all_aborts_an_unused_next_id`.

**Cost.** None.
