# A chain of temporary functions was never dropped

**Found by:** the tester of `strain`.

**Cases:** `strain/temporary-chain-is-never-dropped`

**How it showed:** A session ended with 20 temporary functions that each called the last. None of its temporary objects went, and its role could not be dropped.

**Cause:** `temporary::discard` meets the limit of 16 on a cascade, and is tried again for ever.

**Fix:** From a depth of four, a removal follows its dependent views, routines, domains and columns with a work list, and drops them from the far end (`ddl/drop/chain.rs`).
Links through a partition, an owned sequence, a generated column or a primary key still recurse, and count against the limit.

**Test:** `long_lists::a_long_chain_of_dependents_is_dropped_whole`.

**Cost:** A long chain's lists are searched twice.
