# A stranger's chain of certificates got a node evicted

**Found by:** the tester of rights, log-ins and the audit log.

**Cases:** `rights/certificate-chain-evicts-a-node`

**How it showed:** A caller with no account showed 180 certificates, ten of which named each other as their issuer. A node with
`--client-ca` spent over 3 s on them, was found stuck, and left the cluster. A proxy stalled likewise.

**Cause:** webpki tries every order of the certificates that have one name, and parses all the others at each step. It ran on the worker.

**Fix:** `Authorities::verify` refuses a chain of over ten certificates, or with over two of one name, before it searches. A limit on the
length alone would still leave nine of one name some 80,000 paths. A client's chain is verified on the handshakes' threads, in their
turns. A server's chain has the same bounds.

**Test:** `a_chain_is_refused_for_its_length_or_its_knots_before_it_is_followed` in `crates/pgwire/tests/protocol/authorities.rs`.

**Cost:** A log-in with a certificate passes to another thread once more. Speed was not measured.
