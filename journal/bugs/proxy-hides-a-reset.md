# Open: lib/pq can pay twice behind a proxy

**Found by.** Reading [the repair for lib/pq](orderly-close-makes-lib-pq-pay-twice.md).

**How it showed.** A node's reset reaches a client of HAProxy as an orderly end, after which lib/pq sends a lone statement again.

**Cause.** HAProxy closes its own side in good order.

**Fix.** Tried, and failed: with `option nolinger` and `option abortonclose`, HAProxy 2.6 still ends in good order. A node that is killed
can send nothing else, so only the proxy or the driver could mend it.

**Test.** `tests/clients/test_riding_through.py`: `test_haproxy_passes_on_the_reset_of_a_killed_node` is expected to fail.
