# A client that stopped reading kept its transaction's advisory lock

**Found by.** Testing.

**Cases.** `clients/unread-result-keeps-advisory-lock`

**How it showed.** Those who waited for the lock waited for good.

**Cause.** Replies got a deadline only if the session had written, or held a session's lock.

**Fix.** A transaction's advisory locks count too.

**Test.** sql `interruptions::a_transactions_advisory_lock_gives_its_replies_a_deadline`.

**Cost.** None.
