# A promoted copy gave out values again

**Found by:** a tester who followed up the others' leads.

**Cases:** `leads/promotion-repeats-sequence-values`

**How it showed:** An outbox whose rows had been deleted gave out 1,000,001 for a second time, with no commit lost.

**Cause:** The manual's script started from the column's greatest value, and nothing recorded the sequences.

**Fix:** The follower keeps the sequences' values and the triggers' states among its steps, about once a second. The script runs those, and then skips a million values of every sequence, in its own direction.

**Test:** `test_a_promoted_copy_has_the_sources_sequences_and_triggers` in `tests/clients/test_follow_exactness.py`.

**Cost:** One more session on each side, which works for at most a twentieth of the time.
