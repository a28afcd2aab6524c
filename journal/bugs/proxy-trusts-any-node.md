# The proxy sends sessions to nodes that it has not verified

**Found by.** Tests of the suspects.

**Cases.** `suspects/bound-password-passes-a-false-node`

**How it showed.** A client logged in with `channel_binding=require`, and a relay between its proxy and the node read its rows.

**Cause.** Without `--node-ca` the proxy took any certificate. It also took any loopback address for verified, though a tunnel or a relay may listen there.

**Fix.** Without `--node-ca` or `--allow-unverified-nodes`, it sends nothing to a node off loopback, and doesn't start if one is named. Over TLS, only `--node-ca` makes a node verified,
and channel binding is offered only then.

**Test.** `tests/cli/errors.rs`: `a_proxy_that_cannot_verify_its_nodes`. `tests/clients/test_proxy.py`: `test_nodes_are_verified_and_passwords_bind_only_to_a_listed_proxy`.

**Cost.** A proxy whose nodes are on other machines needs one of the two options.
