# A file of authorities admitted revoked and expired chains

**Found by:** the tester of rights, log-ins and the audit log, and the tester of leads. The rest came from reading beside their cases.

**Cases:** `rights/newer-revocation-list-is-ignored`, `rights/revoked-intermediate-still-admits`, `leads/expired-intermediate-vouches-for-a-node`

**How it showed:** A revoked certificate logged in if an older list stood in front of the newer. An intermediate in the file vouched for
clients and nodes after it was revoked or had expired. PostgreSQL refuses all three. Also:

- A root counted when it had expired, was no authority, or was meant for another use. So a client's own certificate that stood in the file could sign one for any other user.
- A list counted for good after its next update was due.
- `--node-ca` ignored lists.
- A list was passed over if it was in DER, or indented. So was a certificate behind a byte-order mark, and one in `--proxy-certs` with an Ed25519 signature.

**Cause:** Every certificate in the file became a trust anchor, which webpki never tests. It takes the first list whose issuer's name fits.
The reader of PEM skipped whatever it didn't know.

**Fix:** One type, `Authorities`, serves every such file. Only a certificate that signs itself is a root, and the others join the caller's
chain. Each path that webpki finds is tested further: every certificate's dates and right to sign, and the newest list of each series that
its issuer's key has signed. `sections` reads the PEM, and refuses with its line what it can't place.

One difference from PostgreSQL stays, and is in the manual. There, once any list is given, every authority needs one. Here lists and
authorities share a file, and a root's list alone is the usual way to revoke an intermediate.

**Test:** `crates/pgwire/tests/protocol/authorities.rs`, which asks each question both of a client's chain and of a server's.

**Cost:** A file with only intermediates is refused, and an expired list shuts its issuer's clients out, both as in PostgreSQL.
The program gains `x509-parser`.
