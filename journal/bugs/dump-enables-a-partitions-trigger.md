# A dump enabled a partition's trigger

**Found by:** the tester of the operator's tools.

**Cases:** `dump-enables-a-partitions-trigger`

**How it showed:** A parent's trigger was disabled on a partition whose name sorts first. The dump disabled it before making it, so the load printed an error, and the trigger then fired.

**Cause:** `pg_depend` had no row from a partition's trigger to its parent's, by which `pg_dump` orders them.

**Fix:** It has PostgreSQL's two rows, of the kinds `P` and `S`.

**Test:** sql `scripts::dumped_triggers`.

**Cost:** None.
