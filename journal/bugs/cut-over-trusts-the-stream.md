# The cut-over trusted the stream for what it doesn't carry

**Found by:** tests of `baton follow`, before its first release.

**Cases:** none.

**How it showed:** `--finish` said that the target had everything, though two tables had swapped names, a table had become unlogged, a large object had been stored, or the target had computed another generated value. A move also opened a closed database, and turned a membership with no rights into a full one.

**Cause:** The cut-over compared only tables whose file or columns had changed. The database's own privileges are in no dump of it, and memberships were copied without their options.

**Fix:** Any change to a table's or its schema's catalog row makes it doubtful. Tables that the stream can't vouch for are always compared, and large objects are looked for again. The database's owner and privileges are copied, and a membership that the target can't express is refused.

**Test:** three in `tests/clients/test_follow.py`, from `test_the_cut_over_compares_swapped_and_unlogged_tables` on. The memberships need PostgreSQL 16 or later, and were tried by hand against 18.

**Three more ways,** which a second reader confirmed: an enum's labels could be swapped, `FORCE ROW LEVEL SECURITY` was in no outline, and a plain `--finish` succeeded right after a comparison had found a difference. The labels' versions now count as the table's, and a table that differs stays in doubt until it is found equal. Roles also lost their `VALID UNTIL`, their connection limits and their predefined roles, which are now copied. The tests follow those above.

**Cost:** A table with a stored generated column is read whole during the cut-over, unless its expression is exact arithmetic or a joining of texts, which any server computes alike. Comparing only the rows that have changed since the last `--compare` would serve every expression, but the follower would have to store each changed key.
