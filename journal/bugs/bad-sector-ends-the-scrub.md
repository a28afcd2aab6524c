# One unreadable sector ended the scrub

**Found by:** testing.

**Cases:** `storage/bad-sector-ends-the-scrub`

**How it showed:** Neither that block nor any later one was ever repaired, and `baton check` stopped there.

**Cause:** A range was read as a whole, and its failure noted no damage.

**Fix:** After a failed read, each block of the range is read by itself.

**Test:** `the_scrub_repairs_an_unreadable_sector_and_the_damage_behind_it` failed without the fix.

**Cost:** None.
