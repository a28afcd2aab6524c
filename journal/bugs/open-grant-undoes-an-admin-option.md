# An open `GRANT` undid another's admin option

**Found by:** the tester who followed up leads.

**Cases:** `leads/open-grant-undoes-an-admin-option`

**How it showed:** While an admin's `GRANT team TO bob` was open, another role committed the same `WITH ADMIN OPTION`. The first commit then took the option away.

**Cause:** An admin's change waits for its commit, and then set the whole terms that its statement had worked out. A grant or a revocation of the option could likewise bring back an earlier grantor.

**Fix:** `regranted` applies only what the statement named to the terms that hold at the commit. The other postponed changes were operations already, or are made under a lock.

**Test:** sql `least_privilege::open_grants::an_open_grant_changes_only_what_it_names`.

**Cost:** None.
