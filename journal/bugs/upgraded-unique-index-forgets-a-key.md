# An upgraded unique index forgot a key that two rows had

**Found by.** Tests of the last fixes to upgrades and growth.

**Cases.** `upgraded-unique-index-forgets-a-key`

**How it showed.** A wrong unique index of 0.2.0 had let in a duplicate. After the upgrade, the older row was deleted, and the other's key could be inserted again.

**Cause.** `fill_as_far_as_possible` gives only the first of the equal rows an entry, and left the index `Building`.

**Fix.** A unique index is `Doubted` after that fill.

**Test.** cli `upgrade::a_key_stays_taken_when_the_older_of_its_two_rows_is_deleted`.

**Cost.** Its table takes no new key until the duplicates are mended and the index is rebuilt.
