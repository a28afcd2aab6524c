# A column that is widened on the target first gets other values

**Found by:** a tester who tried to break the fixes of `baton follow`.

**Cases:** `follow/widened-column-gets-other-values`

**How it showed:** Between the target's `ALTER` to `text` and the source's, rows got `t` for `true`, padded `char`s, and `inet`s with no mask. `--finish` finds them, and refuses. With no key, a delete stops the follower. 0.9.0 does the same. A `real` that became `double precision` got 0.1 for 0.10000000149, and [now stops the follower](finer-domain-is-rounded.md) again.

**Cause:** `value` in `crates/follow/src/table.rs` casts the stream's text straight to the target's type. That was read in the code, and not proved by a patch.

**Fix:** Open, and not yet tried. Cast through the source's type, unless the column stands in for a type that Baton lacks.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
