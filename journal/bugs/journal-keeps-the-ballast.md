# Open: a small database on a full disk runs out of ballast, and commits wait

**Found by:** `a_full_disk_keeps_the_hold_of_a_follower_that_keeps_up`, when one more task in storage gave its seeds other runs.

**Cases:** None.

**How it showed:** Commits waited until room was added, though no other program had taken any. That test's three seeds pass by chance: at 5a0dfab9 it also fails with `SEEDS=3..12`, `12..20` and `20..28`.

**Cause:** The list of block writes grows to 128 MiB, and the ballast sets all of that aside only for a database of 32 MiB or more. A journal that is stuck also takes ballast, and keeps it. Once the list can't grow, no block is stored and no log is trimmed.

**Fix:** Open. Keeping the journal from the ballast made prompt backups lapse. Four other changes each left seeds failing, and were undone: the journal returns what it has borrowed, it deletes its used segments once a block write is refused, the list grows a page at a time, and the ballast grows with the list. Setting aside the whole list for every database was not tried. It would cost each small one 128 MiB.

**Test:** `a_small_database_goes_on_rewriting_its_blocks_on_a_full_disk` is expected to fail.
