# The upgrade kept a copy of an index's keys

**Found by:** tests of the operator's tools.

**Cases:** `t-tools/upgrade-keeps-a-copy-of-index-keys`

**How it showed:** A wrong index of over 16 MiB could not be rebuilt, because it had let in a duplicate. After `DROP TABLE` and `VACUUM FULL`, a backup still held all of its keys.

**Cause:** A build that fails counts on a rollback to drop its sorted runs. The upgrade caught the error and committed.

**Fix:** The rebuild runs under a savepoint. A database that 0.3.0 has already upgraded in this way keeps the copy, which no relation names. A dump leaves it behind.

**Test:** cli `upgrade::a_rebuild_that_fails_on_a_duplicate_leaves_no_copy_of_its_keys`.
