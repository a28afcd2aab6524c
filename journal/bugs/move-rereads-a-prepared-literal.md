# A move reads a prepared statement's dates anew

**Found by.** Tests of the suspects.

**Cases.** `suspects/move-rereads-a-prepared-literal`

**How it showed.** One prepared statement on the same rows gave 71, and after a rolling restart 1. Its session had changed its time zone since it was prepared.

**Cause.** A statement travelled as its text, which the next node read with the zone and the clock of that moment.

**Fix.** A plan that has consulted either keeps what it found, and that travels behind the definition. The next node plans under it. An older node can't read that, so until level 2
a session stays on its node, and ends with it, while such a statement would change its meaning.

**Test.** `crates/proxy/tests/proxied/exchanges.rs`: `the_literals_of_a_prepared_statement_keep_their_meaning`.

**Cost.** Some tens of bytes for each such statement.
