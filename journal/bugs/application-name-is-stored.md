# A session's `application_name` was stored in the clear

**Found by:** the audit of 0.9.0. No release had it.

**Cases:** `application-name-is-stored`

**How it showed:** The name of a proxied session was on storage's disks, though the manual says that no session's setting is.

**Cause:** Its entry on the roll has the name, so that it can be listed while it is on no node.

**Fix:** The name is encrypted with a key from the cluster's secret, as notifications are. An entry whose secret has been given up is listed with no name until its session is resumed.

**Test:** the proxy's `receipts::nor_does_a_sessions_entry_on_the_roll`, which failed without the fix.
