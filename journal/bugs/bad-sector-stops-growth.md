# An unreadable sector stopped a growth

**Found by:** tests of the operator's tools. Tests of storage broke a first fix.

**Cases:** `bad-sector-stops-growth`, `passing-read-error-empties-new-mirrors`

**How it showed:** A new mirror stayed at 99% for as long as the lone server's disk failed to read a block. So the database had no second copy of anything,
just when its only disk was failing.

**Cause:** A mirror gave up a block only if the others called it damaged, and a failed read is not that.

**What was tried first:** Storing a lost page after 10 s of failed reads, for the repair to replace. A read error that passed then left the new mirrors
`in sync` without hundreds of blocks, and replacing the first disk destroyed them. No release had that.

**Fix:** Taking a seat and being in sync are now two things (`lost_pages.rs`). After 10 s, a new mirror stores a lost page, and lists the block in its control
record as awaited. It takes its seat and votes, so the set has three mirrors and outlasts the first server. It stays `catching up` until it has the block,
or all the others call it damaged, as they do once the first disk has been replaced. Storage can't tell a sector that is bad for good from one that will be read
again, so that last step remains the operator's. With more than 1,024 such blocks, the mirror waits as before.

**Test:** In `growth.rs`, `a_server_with_a_sector_that_is_bad_for_good_grows_and_can_then_be_replaced` fails without the fix, and
`new_mirrors_remember_across_a_restart_that_they_lack_a_block` guards the list. The first replaces a test that was expected to fail. That one asked for `in sync` in the very state in which
`new_mirrors_are_not_in_sync_while_they_lack_a_block_that_may_yet_be_read` forbids it, so no server could pass both.

**Cost:** Format 6 of the control record. Each of the two new mirrors waits its 10 s.
