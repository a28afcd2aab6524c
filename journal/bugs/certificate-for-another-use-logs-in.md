# A certificate for another use logged in

**Found by:** the tester of the fixes of values, the meter and log-ins.

**Cases:** `certificate-for-another-use-logs-in`

**How it showed:** Baton admitted these, and PostgreSQL none of them: a key that is only for encrypting or for signing documents, a Netscape type for servers,
a root with an unknown critical extension, a list whose issuer may sign no lists, and a mail address in the subject that an authority's limits forbid.
A list also revoked nothing if its issuer's name had other spaces, or another encoding, than the authority's own.

**Cause:** webpki reads no key usage, no subject's address, and nothing of a root. We had filled in only the issuers' right to sign. Names were compared by their printed form.

**Fix:** `authorities/uses.rs` tests every certificate of the path for its place. Names are compared part by part, as text, with case and runs of spaces folded.

**Test:** Five in `crates/pgwire/tests/protocol/authorities.rs`, from `a_list_counts_however_its_issuers_name_is_written` on.

**Cost:** Such a certificate, which 0.9.0 took from a client, a node or a followed server, must be issued anew.
