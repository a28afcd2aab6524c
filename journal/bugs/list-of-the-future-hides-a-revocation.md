# A list that was not yet in force hid a revocation

**Found by:** the tester of the fixes of values, the meter and log-ins.

**Cases:** `future-list-hides-a-revocation`

**How it showed:** An authority had signed next quarter's list ahead of time, and then revoked a certificate in today's. The certificate logged in.
The early list also stood in for one that had run out. PostgreSQL refuses both.

**Cause:** `Revocations::test` took the list with the latest date, even if that lay ahead.

**Fix:** Only a list that is in force replaces another. A later one still revokes, since the issuer's clock may merely be ahead. An issuer with only such lists vouches for nobody.

**Test:** `a_list_that_is_not_yet_in_force_replaces_none` in `crates/pgwire/tests/protocol/authorities.rs`.
