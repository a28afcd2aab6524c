# Deletes beside a long report aborted their node

**Found by:** testing.

**Cases:** `recovery/report-and-deletes-abort-a-node`

**How it showed:** While a snapshot was open, a node of 400 MiB aborted after 110,000 to 180,000 deletes of rows with an indexed text of 1,500 bytes.

**Cause:** The sweeper keeps both end keys of each deleted range until the horizon passes. `Spans` counted no key's bytes, and a lack of memory halved no list of under 65,536 ranges.

**Fix:** A list is weighed with its keys, and is halved if those pass 16 MiB or the heap lacks room for it. Joined ranges only grow, so no key is missed. `Trails` counts long keys too. The queue of merges still counts only its entries, which are at most 16,384.

**Test:** `tests/cli/memory.rs`: `long_keys_are_deleted_while_a_report_holds_the_horizon`.

**Cost:** A serializable transaction that reads very many long keys, or runs on a full node, may get a needless `40001` sooner.
