# A verifier with a huge salt let strangers abort a node

**Found by:** tests of guards.

**Cases:** `guards/long-salt-aborts-node`

**How it showed:** A role set its password to a verifier with a salt of 40 MB. About ten callers who began a log-in under that name
then aborted any node.

**Cause:** A password could have any length, and each caller is sent copies of the salt.

**Fix:** A password or a verifier of over 4,096 bytes gets `54000`.

**Test:** `a_verifier_with_a_huge_salt_is_refused` in `crates/sql/tests/sessions/roles.rs`.

**Cost:** A longer password can't be set any more. One that is set still works.
