# A node's start gave the first superuser its first password again

**Found by:** tests of the operator's tools.

**Cases:** `operator/first-password-comes-back`

**How it showed:** After `ALTER ROLE baton PASSWORD NULL`, any node's start or rejoin set the password to `BATON_PASSWORD`, with no log
line.

**Cause:** `Service::initialize` took a superuser without a password for a new database.

**Fix:** The password is set only by the change that makes the first role.

**Test:** `a_first_password_that_was_retired_stays_so_through_a_restart` in `tests/cli/security.rs`.

**Cost:** A database that was made without a password gets one only from `baton reset-password`.
