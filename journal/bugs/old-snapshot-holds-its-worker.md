# An old snapshot of a hot row held its worker

**Found by.** Testing

**Cases.** `rows/old-snapshot-holds-its-worker`

**How it showed.** After 600,000 payments to one account, a report at repeatable read made the other sessions of its worker wait 2 s.

**Cause.** The walk through a row's history never yielded while its blocks were cached.

**Fix.** It yields after every 32 chunks of versions, and so also notices a cancel.

**Test.** `crates/transactions/tests/transactions/space.rs`: `a_long_history_that_is_cached_is_not_walked_in_one_turn`.

**Cost.** None that was measured.
