# A brief table lock turned additions into a convoy

**Found by:** a tester of the system's limits.

**Cases:** `peaks/brief-ddl-makes-additions-a-convoy`

**How it showed:** Query strings added to one account 1,000 times a second, at a round trip of 7 ms. After an `ADD COLUMN` of about a second, they made under 100 a second for 10 to 14 s. On a cold cluster at 21 ms, 400 clients made 10 a second for 29 s with no DDL. Prepared pipelines recovered within a second.

**Cause:** Planning ahead waited for its tables' locks, and gave up after 50 ms. A string then ran with no tail, route or prefetch. So each transaction that arrived during the wait locked the hot row, and fetched its next leaf while it held that lock. A cold node's catalog took as long to fetch. The check of a tail's plans had the same limit, and also failed for any plan that the DDL had outdated.

**Fix:** A plan that is made ahead is only a guess, so it no longer waits for a lock: it goes by the committed definitions (`Transaction::guess`). The statement waits in its own turn, and is planned again if it must be. Planning ahead may wait for blocks for an eighth of the session's timeouts, up to 5 s.
The check of a tail's plans is gone. A tail that turns out to read was already run again with locks.

To plan again after the first statement's lock would not have helped a payment that meets the DDL at a later statement, with the hot row already locked.

**Cost:** A tail whose table has just gained a trigger is run twice, once for each prepared statement or waiting string.

**Tests:** sessions `additions::surges::a_brief_migration_leaves_no_convoy` and the two that follow it, for DDL that the first, the second or a later statement meets. Each fails if planning ahead waits and gives up.
