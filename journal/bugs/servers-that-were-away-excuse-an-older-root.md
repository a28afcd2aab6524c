# An older root took an accident for a wanted rollback

**Found by:** a tester of the operator's tools.

**Cases:** `two-halves-excuse-an-older-root`, `rebuilt-mirrors-excuse-an-older-root`, `moved-witness-stops-no-root`

**How it showed:** A root that had been put back by accident served 2 of 42 confirmed payments, though a block server that had seen them was back. It took six servers of which three had been away, or two mirrors that had been rebuilt since, or a witness that had changed its address.

**Cause:** [The earlier fix](older-root-outvotes-its-witness.md) inferred that other servers had been put back: half of all seats had trusted a lost run, and half trust the present one. But two halves need not meet. A rebuilt mirror has none of the old runs, and had no life at its start, so everything looked lost to it. And the mirror believed a folder only at the address that its own older map had.

**Fix:** The excuse needs proof. A server's cursors say in which run, and how far, it has seen each server that shares its slices. The root goes on only if one that trusts it now is in a run that can't have come after that. The folder's address no longer counts, since a copy's folder is known by its root's addresses and by its past.

To ask for more than half would have mended only the first case. It would also have left a node that joined before the lost restart.

**Test:** `servers_that_were_only_away_do_not_excuse_an_older_root`, `mirrors_that_are_rebuilt_do_not_excuse_it_either` and `a_witness_that_has_moved_in_the_lost_run_stops_the_root` in storage's `slices/disputes.rs`.

**Cost:** With one copy of each slice, a wanted rollback that a server has missed always stops the root once. A dispute has other fields, and only programs of level 4 are sent one.
