# An unreadable sector stops a growth

**Open.** A fix was tried and undone, because it could lose data.

**Found by:** the tester of the operator's tools. The tester of storage broke the fix.

**Cases:** `t-operator/bad-sector-stops-growth`, `t-storage/passing-read-error-empties-new-mirrors`

**How it shows:** A new mirror stays at 99% for as long as the lone server's disk fails to read a block. It now logs which.

**Cause:** It gives up a block only if the others call it damaged, and a failed read is not that.

**What was tried:** Storing a lost page after 10 s of failed reads, for the repair to replace. A read error that passed then left the new mirrors
`in sync` without hundreds of blocks, and replacing the first disk destroyed them. No release had that. Storage can't tell a sector that is bad for
good from one that will be read again, so a fix needs the operator's word. The two tests below differ only in what the disk does later, so no server can pass both.

**The way on:** The operator overwrites the block, which makes it a damaged one. `docs/storage.md` has the command. It ended the case's stuck growth in three runs of three.

**Test:** `a_server_with_a_sector_that_is_bad_for_good_grows` is expected to fail.
`new_mirrors_are_not_in_sync_while_they_lack_a_block_that_may_yet_be_read` failed with the fix that was undone.
