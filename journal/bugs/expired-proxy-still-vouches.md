# A listed proxy's key opened every `cert` role, also after its certificate had expired

**Found by:** reading, after a review of what the manual admits.

**Cases:** none.

**How it showed:** Whoever had the key of a certificate in `--proxy-certs` could log in as any role that a `cert` rule admits, however long
ago that certificate had run out. A file to which each renewal is appended keeps all the old keys alive.

**Cause:** A proxy was listed by its certificate's hash alone.

**Fix:** Outside its dates, a listed proxy's word on a client's certificate is doubted. Its word on the address still counts, since the rules would
otherwise go by the proxy's own. [The journal](../log-ins-and-audit.md#whose-word-counts) says why a valid key can't be narrowed further.

**Test:** `a_listed_proxy_vouches_for_no_certificate_once_its_own_has_expired` in `crates/pgwire/tests/protocol/rules.rs`.

**Cost:** Log-ins by certificate fail behind a proxy whose own was not renewed.
