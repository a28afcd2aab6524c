# A machine from before a growth served alone

**Found by:** tests of the operator's tools.

**Cases:** `machine-from-before-growth-serves-alone`

**How it showed:** The first machine came back from a snapshot of the lone server, with its old options, while the other two mirrors ran. Its node showed
10 of 60 rows, and acknowledged commits that the cluster never saw. No release had this bug.

**Cause:** The [fix that gave a grown set a new ID](set-shares-its-id-with-copies.md). The old folder refused the set's connections as those of another
database, before it looked at their witnesses.

**Fix:** A connection also names the ID from before the growth, if it goes to the address that the set has for that seat. A lone server with that ID
checks the witness, and exits. Any other address may be that of a copy or of an original, which must be left alone.

**Test:** `a_machine_from_before_the_growth_is_stopped_by_the_set_though_it_has_its_old_options` failed without the fix. The test after it guards the
original of a grown copy.

**Cost:** None.
