# A damaged block that nothing used stopped every backup

**Found by:** reading [the repair for dropped tables](dropped-damage-stops-backups.md), which left this open. The scratch blocks were found while fixing it.

**Cases:** None.

**How it showed:** With a bit flipped in a free block, or in the second of two neighbours in a dropped table, backups, `baton check` and a superuser's
`VACUUM FULL` failed for good. So they did if a node died while it overwrote such a block. A damaged scratch block also failed every `VACUUM FULL`, and reads of
committed rows that had not been stamped. A block that a node still had in its cache was lost for good once that cache let it go.

**Cause:** Nothing wrote such a block again, and nothing showed that no table needed it.

**Fix:** `baton check` hands storage's list of damaged blocks to a node (`transactions/src/mend.rs`).

- One that a cache has is stored again.
- A scratch block is made blank, which to a snapshot is a horizon that was too high (rule 21). Whoever reads one does that too.
- The rest are [retired](kill-during-a-mend-loses-rows.md) if a walk over every level of every tree does not meet them (`tree/src/reclaim.rs`). A superuser's `VACUUM FULL` does that too.

**Tests:** `crates/sim/tests/stories/mending.rs`, `damage::a_dropped_table_is_freed_past_damaged_neighbours`, which was expected to fail, and cli
`backup::a_check_mends_a_damaged_free_block_that_stopped_a_backup`.

**Cost:** A check that finds such a block reads the database twice more.

**Limits:** The pool, the reserves and the outcome blocks are in use, so damage to them stays, as does damage to a table.
