# A client missed its reset, and waited for ever

**Found by.** Tests of histories.

**Cases.** `lost-reset-strands-a-committer`

**How it showed.** A node was unplugged for 1.5 s while its clients committed. All 12 had heard nothing 40 s after it served again.

**Cause.** [The repair for lib/pq](orderly-close-makes-lib-pq-pay-twice.md) resets such connections. The node did that while it was unplugged, and
unlike a FIN, a reset is never sent again.

**Fix.** The node first sends a `ParameterStatus`, and resets the connection once the client's machine has acknowledged all that was sent, or after 5 minutes.

**Test.** `tests/clients/test_riding_through.py`: `test_a_reset_reaches_a_client_whose_path_was_down`.

**Cost.** Such a client hears of the end one delayed ACK later, which is about 40 ms on Linux. A connection that waits keeps its seat. A reset can still be lost
if the process dies while it is unplugged, or with that one packet, as when a machine loses power. The client's keepalives find those.
