# A long revocation list got nodes evicted

**Found by:** the tester of the fixes of values, the meter and log-ins. The [stricter reading of lists](authorities-vouch-for-too-much.md) had made it worse.

**Cases:** `large-revocation-list-evicts-nodes`

**How it showed:** `--client-ca` was renewed with a million entries. Clients waited 5 s, and in two runs of three a node was evicted.

**Cause:** `tls::follow` read its files on another thread, but compared and parsed them on a worker, on all nodes at once.

**Fix:** All of that is now done on the other thread, for every file that is followed. The old lists are freed outside their lock.

**Test:** `a_worker_goes_on_while_a_file_is_loaded` in `src/tls.rs`.
