# A chain of temporary functions was never dropped

**Found by:** testing.

**Cases:** `strain/temporary-chain-is-never-dropped`

**How it showed:** A session ended with 20 temporary functions that each called the last. None of its temporary objects went, and its role could not be dropped.

**Cause:** `temporary::discard` meets the limit of 16 on a cascade, and is tried again for ever.

**Fix:** From a depth of four, a removal follows its dependent views, routines, domains and columns with a work list, and drops them from the far end (`ddl/drop/chain.rs`).
Chains through generated columns and owned sequences still met the limit. It guarded the thread's stack, so nested removals are now polled from a list, and it is gone (`ddl/drop/nesting.rs`).

A tangle of row types had the same effect: the clean-up took columns out of relations that were to go anyway, and that could get `0A000` or "type does not exist". Such a relation is now dropped whole, also by `DROP SCHEMA`.

**Test:** `long_lists::a_long_chain_of_dependents_is_dropped_whole` and `a_schema_of_tangled_types_is_dropped`.

**Cost:** A long chain's lists are searched twice.
