# Three snapshots of different instants were merged

**Found by:** testing. An unmerged branch had this fix.

**Cases:** `disks/snapshots-of-different-instants-are-not-cut`

**How it showed:** Three snapshots from within a second started as a set, and a scan failed for good: no log had a block's version. In the simulator,
a retired log's commit was silently gone.

**Cause:** The newest folder can hold an append, a trim or a decree that relies on writes which only the other two had, and their snapshots lack.
Mirrors saved what they had seen of each other too seldom to show that.

**Fix:** Trims and decrees carry witnesses of all three folders, which are saved with them, so a folder from before them is doubted. When all three
start afresh, each checks that its logs hold all that their last appends depend on (`mirror/skew.rs`), and is `inconsistent` otherwise.

**Test:** The three `snapshots_of_different_instants` stories in `crates/sim/tests/stories/disasters.rs`, and
`a_trim_shows_up_the_two_folders_that_are_older_than_its_blocks`. Each half of the fix has a planted bug.

**Cost:** With mirrors, a trim takes one more round trip. A rolled-back disk is found out more often, so two mirrors now refuse in some cases where
they used to cut their logs, and the way on is `--sole-survivor`.
