# After `baton finalize`, a dump of a partitioned table didn't load

**Found by:** testing.

**Cases:** `levels/finalize-spoils-a-partitioned-dump`

**How it showed:** One partition's row failed an inherited check after the upgrade. Loading a dump then failed to attach that partition.

**Cause:** The upgrade made only that partition's copy of the check `NOT VALID`. A dump leaves such a copy out, and expects the parent's to follow the rows.

**Fix:** The check becomes `NOT VALID` in all tables that share it. A parent therefore takes a `NOT VALID` check now, and `VALIDATE CONSTRAINT` on it covers its partitions.

**Test:** sql `raised_level::a_check_that_one_partition_fails_is_valid_in_none_of_its_family`.

**Cost:** `VALIDATE CONSTRAINT` then reads all partitions.
