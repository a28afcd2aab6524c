# Open: HAProxy's reset cuts a drained node's last answer short

**Found by.** The tester of the fixes to the proxy, membership and upgrades.

**Cases.** `proxy-cuts-a-drained-commits-answer`

**How it showed.** A client read the 1 MB answer of an `UPDATE ... RETURNING` at about 1 MB/s while its node got SIGTERM. It got half of the rows and a
reset, 3 times of 3, and so had to look up its commit.

**Cause.** [The repair for lib/pq](proxy-hides-a-reset.md) resets a client once nothing is unacknowledged. That is also so while data waits behind a full window.

**Fix.** Tried, and failed. HAProxy can't be asked how much is unsent. An orderly end would do if the node's was orderly too, but `bc_err` is 0 after a
reset as well. On 2.6 and 2.8, `bc_src_port` happens to be missing after one. That is undocumented, and where it did not hold lib/pq would pay
twice again. The repair stays, since that bug was worse.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_passes_on_the_last_answer_of_a_drained_node` is expected to fail.
