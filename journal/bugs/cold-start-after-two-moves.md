# Storage never served after two moves and a cold start

**Found by:** tests of storage.

**Cases:** `cold-start-after-two-moves`

**How it showed:** One mirror was down while both others moved. After a restart of everything, all three waited for each other. No release had this bug.

**Cause:** A mirror [takes no claim until it has compared histories](snapshot-from-before-a-rollback.md), and this one knew no address to ask. The others
told it theirs only once they voted, which they can't without it.

**Fix:** Any whole mirror tells another that has a former address for it.

**Test:** The cold start in `a_mirror_that_was_down_while_both_others_moved_finds_them` failed without the fix.

**Cost:** None.
