# A chain of temporary functions is never dropped

**Found by:** the tester of `strain`.

**Cases:** `strain/temporary-chain-is-never-dropped`

**How it showed:** A session ended with 20 temporary functions that each called the last. None of its temporary objects went, and its role could not be dropped.

**Cause:** `temporary::discard` meets the limit of 16 on a cascade, and is tried again for ever.

**Fix:** Open. Drop a schema's contents from a work list, without recursion.

**Test:** Its cases, in `tests/cases`.
