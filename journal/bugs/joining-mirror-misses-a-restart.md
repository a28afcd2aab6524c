# A mirror that joined while the other two restarted was called forked

**Found by:** the simulator, at seed 3013367 of 388f378.

**How it showed:** During a growth, the two mirrors that had seats lost power. The third was then `forked` for good, at once or at its next restart, though
no disk had been rolled back. Nothing was lost: that mirror needed an empty folder. The same could happen to a mirror whose seat had been given up.

**Cause:** The two [noted their restart](later-snapshot-is-merged.md) without the third, which had no seat yet. Its connections came back by themselves, and it
copied its way past the note before it had heard of it, as a later snapshot would have. A first fix had it survey again after its claim, which was too late
if the two took writes meanwhile.

**Fix:** A mirror that the others can go on without connects only to the runs that it has found voting, and takes no connection (`filling.rs`). A mirror that
votes has made its note. So if one restarts, the copying stops until both vote again, the folder has been judged by their notes, and it has saved them.
Handing the notes over with what is copied would not have done, since a mirror takes writes before it makes its note. What counts as a fork is unchanged.

**Test:** In `crates/storage/tests/storage/false_forks.rs`, `a_mirror_that_copied_on_while_the_others_restarted_and_went_on_joins_them` fails without the fix.
`a_joining_mirror_stays_out_if_the_others_were_rolled_back_behind_it` shows that a true fork is still found. With `--stack blocks`, the simulator's workload
`filling-mirrors` failed 6 of its first 200 seeds before this fix and [its twin](half-rebuilt-mirror-is-called-forked.md), and none of 3,000 after.
On real processes, a growth whose third mirror was paused meanwhile forked it in three runs of three on 0.4.0, and in none of three after.

**Cost:** A new mirror does not copy while another is restarting, and surveys four times a second while it copies.
