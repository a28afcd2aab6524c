# The cut-over trusted the stream for what it doesn't carry

**Found by:** the tester of `baton follow`, before its first release.

**Cases:** none.

**How it showed:** `--finish` said that the target had everything, though two tables had swapped names, a table had become unlogged, a large object had been stored, or the target had computed another generated value. A move also opened a closed database, and turned a membership with no rights into a full one.

**Cause:** The cut-over compared only tables whose file or columns had changed. The database's own privileges are in no dump of it, and memberships were copied without their options.

**Fix:** Any change to a table's or its schema's catalog row makes it doubtful. Tables that the stream can't vouch for are always compared, and large objects are looked for again. The database's owner and privileges are copied, and a membership that the target can't express is refused.

**Test:** three in `tests/clients/test_follow.py`, from `test_the_cut_over_compares_swapped_and_unlogged_tables` on. The memberships need PostgreSQL 16 or later, and were tried by hand against 18.

**Cost:** A table with a stored generated column is read whole during the cut-over.
