# A credit waited for a debit that was covered already

**Found by:** testing.

**Cases:** `crowds/credit-waits-for-a-sure-debit`

**How it showed:** One open transaction had passed 50 through an empty account, and every other addition waited for it.

**Cause:** Escrow counted another transaction's debit without the credit before it.

**Fix:** It counts only the sums that a rollback to a savepoint can leave.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `a_credit_does_not_wait_for_a_debit_that_its_own_transaction_has_covered`. The exhaustive check in `escrow.rs` still finds every admission safe.

**Cost:** Near a bound, an addition sorts its row's pending ones.
