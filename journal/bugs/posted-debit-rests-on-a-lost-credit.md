# A posted debit rested on a credit that was then lost

**Found by:** tests of additions, by reading.

**How it showed:** A balance of 100 with a floor of 0 ended at -50. A credit of 50 on the row's home had begun to commit, another node's debit of 150 was admitted
and committed, and the home died.

**Cause:** Escrow counted a commit that was only queued as sure. Its record was not in the log yet, so the flush before the post's answer did not cover it.

**Fix:** For another node's post, a queued commit counts as open (`posts/holder.rs`). The home's own transactions may still rest on it, since they commit behind it.

**Test:** transactions `additions::a_posted_debit_does_not_count_on_a_credit_that_dies_with_its_holder`.

**Cost:** A debit that needs such a credit takes the row's lock.
