# A column that was widened on the target first got other values

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/widened-column-gets-other-values`

**How it showed:** Between the target's `ALTER` to `text` and the source's, rows got `t` for `true`, padded `char`s, and `inet`s with no mask. `--finish` finds them, and refuses. With no key, a delete stops the follower. 0.9.0 does the same. A `real` that became `double precision` got 0.1 for 0.10000000149, and [now stops the follower](finer-domain-is-rounded.md) again.

**Cause:** `value` in `crates/follow/src/table.rs` casts the stream's text straight to the target's type.

**Fix:** The record says whether a column has been `text` on the target from the start. If it has only become so, and its type may be cast otherwise than it prints, the follower stops before the write. Once the source has had the same change, the table is [copied anew](renamed-table-gets-anothers-rows.md). A cast through the source's type would have served `boolean`, but not a time, whose text rests on the settings of whoever runs the `ALTER`.

**Test:** `test_a_column_that_becomes_text_on_the_target_first_gets_the_sources_texts` in `tests/clients/test_follow_exactness.py`.

**Cost:** One more copy of such a table.
