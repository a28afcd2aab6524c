# A certificate shut plain clients out on loopback

**Found by:** the tester of applications.

**Cases:** `shops/certificate-shuts-out-plain-loopback`

**How it showed:** A proxy on 127.0.0.1 was given `--tls-cert`, as listing it takes, and refused the applications beside it with `28000`.
The manual says that this takes `--tls`. `--client-ca` did the same.

**Cause:** TLS was required whenever it was on offer.

**Fix:** `TlsOptions::clients_of` tells offering from requiring.

**Test:** `a_certificate_alone_shuts_no_plain_client_out_on_loopback` in `tests/cli/security.rs`.

**Cost:** An operator who relied on it must add `--tls`.
