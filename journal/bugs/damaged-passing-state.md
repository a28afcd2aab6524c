# Damage to passing state is treated as damage to data

**Found by:** testing.

**Cases:** `power/damaged-receipt-ends-outcomes-and-backups`, `power/damaged-notification-ends-notify-and-backups`, `power/bad-sector-in-a-spare-file-stops-the-start`

**How it showed:** On a lone server, one flipped bit in an old receipt or notification ended backups for good, and `baton_outcome` or `NOTIFY` with them. An unreadable sector in a file that has a spare kept a server from starting.

**Cause:** `Forest::reclaim` gives up on any system tree. The control files' readers pass an I/O error on, where they would mend noise.

**Fix:** `baton check` builds a lost node of the notifications' tree anew, and raises the trimming mark. It drops a dead life's tree of receipts that has a lost block. A receipt may be a commit's only proof, so the other lives that are dead by then are first marked: their IDs without a record of a commit give `XX001`, and never `aborted`. That waits for level 2. In the control files, `saves`, `check-ins`, `extents` and `versions`, a page that fails two reads counts as damaged.

**Test:** stories `mending::each_lost_block_of_notifications_is_built_anew` and `mending::lost_receipts_are_given_up_and_only_earlier_lives_outcomes_are_unknown`, and storage `a_bad_sector_in_a_file_that_has_a_spare_keeps_no_mirror_from_starting`.

**Cost:** The repair of notifications reads every block once more. The outcome of a dead life's aborted ID takes one more read of a leaf.
