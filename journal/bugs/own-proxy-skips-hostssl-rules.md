# Whoever ran a proxy could skip the `hostssl` rules

**Found by:** the tester of rights, log-ins and the audit log.

**Cases:** `rights/own-proxy-skips-hostssl-rules`

**How it showed:** A `hostssl` rule asked a superuser for a certificate, and a `host` rule followed. With only the password, and a stock
proxy that it reached without TLS, a client got in. A `hostssl ... reject` was skipped likewise.

**Cause:** The node believed an unlisted proxy that its client had no TLS, and matched the rules by that alone.

**Fix:** If that word differs from the connection itself, the rules must admit both.

**Test:** `an_unlisted_proxys_word_on_tls_can_only_add_demands` in `crates/pgwire/tests/protocol/rules.rs`.

**Cost:** A `hostnossl` rule alone no longer admits the plain clients of an unlisted proxy that itself uses TLS.
