# After a decline, an update missed a row that its transaction had just read

**Found by:** the tester of `repairs`, as a lead. It came with [another fix](declined-errand-pays-another-row.md), and is in no release.

**How it showed:** A forwarded routine waited for invoice 7, which was replaced, and was handed back. Its second run read the new invoice and acted on that, but its update of invoice 7 found nothing. It showed with and without a branch, by primary and by unique key.

**Cause:** The second run was a mixture. Its early statements ran after the replacement, while the marked one acted as if it had begun before.

**Fix:** Both runs keep a digest of each statement's parameters, rows and count, and a mark holds the digest of its moment. A statement that writes or calls code from rows which it only reads always counts as different. If the digests differ, a new row at the mark's key gives `40001`.
Naming the mark's statement by its text would not do, since the same statement can follow a different read.

The digest does not cover the old value under an update that returns nothing. If a third transaction changes such a row between the two runs, the second run's update comes after that change, and its marked statement still passes over the new row.

**A run after a node's death needs no marks.** It starts from nothing: the first run is rolled back, the client has seen none of its results, and every statement takes a new snapshot. So it is one ordinary run of the request, which lies between the client's sending and its reply.
PostgreSQL gives the same replies and rows if the network holds the request back until that moment, and it then changes the row that has the key. Only the gaps in sequences and the views of waits and locks can tell that there was a first run.

**Test:** sessions `errands_after_waits::a_second_run_that_has_seen_the_new_row_does_not_miss_it`, of whose nine races all were wrong. Proxied `standing::a_second_run_after_a_wait_on_a_lost_node_is_wholly_a_later_request` shows the run after a death, which has not changed.

**Cost:** A forwarded statement hashes its parameters and rows. A few more of those that are handed back after their row was replaced get `40001`. So does the call in `suspects/declined-errand-pays-another-row`, since the hot balance that it returns has changed between the runs. That case credits nobody wrongly, but doesn't expect the error, and so no longer passes. Only what the marked statement depends on should count.
