# A needless deadlock beside a foreign key's lock

**Found by.** The tester of hot rows. The fix for [the audit's waits](audit-waits-pass-five-seconds.md) made it, and no release had it.

**Cases.** `t-hot/false-deadlock-beside-a-key-sharer`

**How it showed.** Clients on three nodes updated hot rows in key order while others inserted children of them. A few in 20 s got `40P01`.

**Cause.** Beside a row's sharers, an updater waits for another node's urgent claim. If its node's turn had been broken into, it also put its
own claim first, and the urgent one then waited for it.

**Fix.** A claim goes first only if the row has no sharers.

**Test.** `crates/transactions/tests/transactions/turns.rs`: `turns_at_rows_that_have_sharers_make_no_deadlock`.
