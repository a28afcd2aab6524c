# Three older mirrors neither stopped nor took `--accept-older`

**Found by:** a tester of the operator's tools.

**Cases:** `three-older-mirrors-refuse-accept-older`

**How it showed:** All folders went back to a snapshot, but for one block server's. Two mirrors then stayed `rebuilding` for good. None stopped, and all three refused `--accept-older`. 0.9.0 did the same.

**Cause:** The lost run had restarted the mirrors, so the server's witnesses named incarnations that they could not excuse. Two doubted themselves, and each waited to copy from the other. The server then had no majority to ask for its record, and so sent no dispute. `--accept-older` cleared only a lone server's doubt.

**Fix:** A starting server that disagrees with a voting majority checks its record and [its last permit](older-mirrors-serve-a-torn-transaction.md) first, and disputes the root before it shows any witness. One that kept running can still have two mirrors doubted, so `--accept-older` clears that doubt on a root with block servers, except in a mirror that an epoch has given up.

**Test:** `a_witness_of_many_lost_runs_stops_all_three_mirrors` and `mirrors_that_a_running_witness_has_had_doubted_go_on_at_the_operators_word` in storage's `slices/disputes.rs`.

**Cost:** None.
