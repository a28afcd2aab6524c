# A rejoin hid the last recovery

**Found by:** tests of the operator's tools.

**Cases:** `rejoin-hides-the-last-recovery`. Its script was lost, so it was reproduced from the name.

**How it showed:** `baton_last_recovery_seconds` fell to zero as soon as the dead node was back, which is usually before the next scrape.

**Cause:** It showed the last change of members, and a join is one. The page and `baton_recoveries` list the earlier ones too.

**Fix:** It shows the last view that lost a member. A phase that a later view took over counts until that one ended it.

**Test:** `the_last_recovery_is_still_shown_when_its_node_is_back` failed without the fix.

**Cost:** None.
