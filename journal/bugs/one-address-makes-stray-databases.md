# One address in `--mirrors` made a database on every machine

**Found by:** tests of the operator's tools.

**Cases:** `one-address-makes-stray-databases`. Its script was lost, so it was reproduced from the name.

**How it showed:** With one address in the units' `STORAGE`, and `BATON_CREATE=1`, every storage server made a database of its own.

**Cause:** A list of one meant a lone server, whoever's address it was. Repeated addresses were refused already.

**Fix:** A server whose only listed address is another's makes no database, and says why. One that has a database goes on as before.

**Test:** `servers_that_all_list_one_address_make_one_database` failed without the fix.

**Cost:** A lone server that is listed under a translated address must be created without `--mirrors`.
