# A mirror that joined while the other two restarted was called forked

**Partly open.**

**Found by:** the simulator, at seed 3013367 of 388f378.

**How it showed:** During a growth, the two mirrors that had seats lost power. The third joined, and voted until its next restart. Then it was
`forked` for good, though no disk had been rolled back. Nothing was lost: that mirror needs an empty folder.

**Cause:** The two [noted their restart](later-snapshot-is-merged.md) without the third, which had no seat yet. It had surveyed them before, and did
not ask again. So it neither took part in the note nor knew of it, and it went past it, as a later snapshot would have.

**Fix:** The answers to a claim tell who holds each seat. If a mirror that claims a new seat finds that another has been claimed since its survey, it
surveys again at once, and waits for the other two to vote before it serves. It then has their notes. What counts as a fork is unchanged.
The seed passes with this applied to 388f378. It still failed when the survey was left to the next retry, by when the mirror had copied too far.

**Still open:** The third mirror copies before it claims. If the two take writes between their restart and its next survey, it may copy its way past the
note, and is then `forked` during the growth. Sparing a folder that has no seat would let in one that was filled from another history. A fix has to hand
the notes over with what is copied, which changes the protocol, and was not tried.

**Test:** In `crates/storage/tests/storage/false_forks.rs`, `a_mirror_that_joined_while_the_others_restarted_is_let_back_in` fails without the fix.
`a_mirror_that_copied_on_while_the_others_restarted_and_went_on_joins_them` is expected to fail.

**Cost:** Two more surveys and a claim, in a growth during which a mirror restarts.
