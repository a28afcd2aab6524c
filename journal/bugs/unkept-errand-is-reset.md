# An errand that the proxy did not keep was reset

**Found by.** Reading, in [the attack on upgrades](../attack-on-upgrades.md).

**How it showed.** A pipeline committed as an errand, and its session's node died before the reply had reached the proxy. If the proxy no longer had the pipeline, the client was reset.
An errand has at most 16 KiB, so it goes unkept only behind other requests while `--memory` is full, or when it has lost three nodes.

**Cause.** An errand's receipt holds its statements' results, but not the messages around them. `answer_again` makes those from the requests.

**Fix.** The proxy tells the node which requests it doesn't keep, or won't after one more death. Those run on the session's own node, whose receipt is whole.
An outline of the messages in each receipt would have cost every errand some bytes. Holding a request back until there is room could deadlock a `COPY`.

**Test.** `an_errand_that_could_not_be_kept_gets_its_reply`, with a planted bug. The random test of the proxy's session requires a warning for every gap, whatever its cause.

**Cost.** One comparison for each errand.
