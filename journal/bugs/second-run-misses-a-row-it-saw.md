# After a decline, an update missed a row that its transaction had just read

**Found by:** testing, as a lead. It came with [another fix](declined-errand-pays-another-row.md), and is in no release.

**Cases:** `suspects/declined-errand-pays-another-row`

**How it showed:** A forwarded routine waited for invoice 7, which was replaced, and was handed back. Its second run read the new invoice and acted on that, but its update of invoice 7 found nothing. It showed with and without a branch, by primary and by unique key.

**Cause:** The second run was a mixture. Its early statements ran after the replacement, while the marked one acted as if it had begun before.

**First fix:** Both runs kept a digest of each statement's parameters, rows and count, and a mark was followed only if the digests agreed. That gave the case a needless `40001`, since its hot balance differs between the runs. It also missed the old value under an update that returns nothing.
No digest can be enough. Between the runs, a third transaction can lock a row that the first run had changed, change nothing, and see the new invoice. The second run then comes after it, and can't tell.

**Fix:** A second run never passes over a new row. It is an ordinary later request, except that it gets `40001` if it comes to a new row at a mark's key. The digest is gone.

To keep that error rare, an errand that has waited for a row ends at the home wherever it can. Its statements' own errors are its result, as are those of its deferred checks once the level is raised. The home runs a tail of additions again by itself, and answers `pg_backend_pid()`, whose value it already had.

**A run after a node's death needs no marks.** It starts from nothing: the first run is rolled back, the client has seen none of its results, and every statement takes a new snapshot. So it is one ordinary run of the request, which lies between the client's sending and its reply.
PostgreSQL gives the same replies and rows if the network holds the request back until that moment, and it then changes the row that has the key. Only the gaps in sequences and the views of waits and locks can tell that there was a first run.

**Test:** In sessions `errands_after_waits`: `a_second_run_that_has_seen_the_new_row_does_not_miss_it`, `a_second_run_that_follows_a_reader_of_the_new_row_does_not_miss_it` and `a_routine_that_has_lost_its_row_ends_at_the_home`. Proxied `standing::a_second_run_after_a_wait_on_a_lost_node_is_wholly_a_later_request` shows the run after a death.

**Cost:** A forwarded transaction gets `40001` at read committed if its row's key passes to another row during its wait, and it must then still be handed back, as for `set_config` or a long result. Forwarded statements no longer hash their rows.
