# An unreadable sector stopped a growth

**Found by:** the tester of the operator's tools.

**Cases:** `t-operator/bad-sector-stops-growth`

**How it showed:** A new mirror stayed at 99% for ever, and logged nothing.

**Cause:** It gave up a block only if the others called it damaged, and a failed read is not that.

**Fix:** After 10 s it stores a lost page for that block too, and logs it. Nothing is given up by that: the repair fetches the block once it can be read.

**Test:** `a_server_with_an_unreadable_sector_grows_and_all_get_the_block_once_it_can_be_read` failed without the fix.

**Cost:** None.
