# Readers walk through a bulk load that they cannot see

**Found by:** testing.

**Cases:** `recovery/serializable-commit-reads-a-dead-load`, `recovery/scan-chases-a-load`, `waits/dead-load-slows-an-index-scan`, `waits/dead-load-among-old-keys`

**How it showed:** Reads and a serializable commit took 6 to 25 s beside a load of millions of rows, or after its node had died.

**Cause:** `certify` passed no seals. A scan had no end but the tree's, which the loader kept moving. A parent was sealed only once an ascending load had left it, and only if it had no other key at all.

**Fix:** Scans and `certify` share one `Walk`, which passes seals. After 16 leaves that are too new for it, it reads its range's last leaf, and ends at that one's last key.
A loader's own inserts and splits now keep a seal, so a parent can be sealed while it is still being filled, in any order. Between old keys, the loader cuts the parent around each stretch of 16 leaves of its own, and no merge undoes that while the seal lasts. No format changes, and a node of 0.7.0 reads and breaks these seals as it does its own.

Another transaction's write used to break the seal of a whole parent, for good if the loader was dead. It now asks whether the loader has committed, and if not, first cuts the parent around its own leaf.

**What is left:** A scan still reads the leaves around each old key, so one that returns very many rows reads most of a load that lies among them, as it would in PostgreSQL. A seal needs a parent of its own, so finer ones would need a new format of inner blocks. `a_load_is_passed_over_between_old_keys_that_lie_a_few_leaves_apart` shows that, and is expected to fail.

**Test:** In `crates/transactions/tests/transactions/seals.rs`: `a_serializable_commit_passes_over_a_load_unless_that_has_committed_first`, `a_scan_ends_although_a_load_goes_on_ahead_of_it` and `a_load_is_passed_over_in_whatever_order_it_came_and_between_old_keys`. `a_write_among_an_open_or_dead_load_exposes_few_of_its_leaves` has the cuts. The random test there has scattered loads too.

**Cost:** Each insert into a sealed leaf also looks at its parent. A load among sparse old keys, or with others' writes among it, leaves up to two more inner blocks for each 16 leaves. A write that breaks a seal may ask the loader's node one question.
