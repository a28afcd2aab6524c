# A needless deadlock beside a foreign key's lock

**Found by.** Tests of hot rows. The fix for [the audit's waits](audit-waits-pass-five-seconds.md) made it, and no release had it.

**Cases.** `t-hot/false-deadlock-beside-a-key-sharer`

**How it showed.** Clients on three nodes updated hot rows in key order while others inserted children of them. A few in 20 s got `40P01`.

**Cause.** Beside a row's sharers, an updater waits for another node's urgent claim. If its node's turn had been broken into, it also put its
own claim first, and the urgent one then waited for it.

**Fix.** At first a claim went first only if the row had no sharers, so the rest of such a turn waited a whole round. Now a waiter that is within its node's
turn waits for no claim that its own would go ahead of, with or without sharers.

**Test.** `crates/transactions/tests/transactions/turns.rs`: `turns_at_rows_that_have_sharers_make_no_deadlock` and `a_nodes_turn_goes_on_beside_a_key_sharer`.
