# Open: an errand that the proxy did not keep is reset

**Found by.** Reading, in [the attack on upgrades](../attack-on-upgrades.md).

**How it shows.** A pipeline commits as an errand, and its session's node dies before the reply has reached the proxy. If the proxy no longer has the pipeline, the client is reset.
The payment is stored once, and `baton_outcome` says so. An errand has at most 16 KiB, so it goes unkept only behind other requests while `--memory` is full, or when it has lost three nodes.

**Cause.** An errand's receipt holds its statements' results, but not the messages around them. `answer_again` makes those from the requests.

**Fix.** None yet. The errand could carry an outline of its messages into the receipt, which would cost every errand some bytes.

**Test.** `an_errand_that_could_not_be_kept_gets_its_reply`, in `crates/proxy/tests/proxied/hot_rows.rs`, is expected to fail.
