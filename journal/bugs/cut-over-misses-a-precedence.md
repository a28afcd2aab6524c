# The cut-over misses a change of parentheses or of a time's precision

**Found by:** a tester who tried to break the fixes of `baton follow`, and the author of the next fix.

**Cases:** `follow/cut-over-misses-a-precedence`

**How it showed:** `--finish` took `(x + 1) * 2` for `x + 1 * 2` in a `BEGIN ATOMIC` body, and a default of `current_timestamp(0)` for `current_timestamp(6)`. This is what [the fix](cut-over-ignores-expressions-and-privileges.md) of `cut-over-trusts-a-plan` and `cut-over-misreads-a-number` left. By reading, casts between integers and parts of a query pass too. `NOT VALID` on a domain's check was seen to pass once. The case has none of those.

**Cause:** `crates/follow/src/schema/expressions.rs` compares plans, which omit parts of an expression, and words, from which it drops parentheses and casts. That was read in the code, and not proved by a patch.

**Fix:** Open. Compare an exact form of the bound trees, after making the source's routine on Baton in a transaction that is rolled back. Or store each side's text when they are known to agree, and doubt any that has changed on one side.

**Test:** The case, which is expected to fail. It passes with `CONTROL=1`.
