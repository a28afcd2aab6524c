# An admin's open transaction brought back a revoked membership

**Found by:** an attack on the admin option, before any release had it.

**Cases:** `an_admins_open_transaction_undoes_no_revocation`.

**How it showed:** A role's admin ran `BEGIN; REVOKE ADMIN OPTION FOR g FROM me`. A superuser then ran `REVOKE g FROM me`, which was confirmed. When the admin committed, it was a member again.

**Cause:** An admin's change is postponed to its commit, as the membership's new terms. Those were written whether or not the membership was still there, and the admin's right was not looked at again.

**Fix:** A change of terms applies only to a membership that exists. At the commit, each change is checked against the stored roles, and fails with `42501` if its admin has lost the right.
