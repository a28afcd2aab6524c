# The cut-over passed over a sequence that had another name

**Found by:** a tester of `baton follow`.

**Cases:** `moves/cut-over-skips-a-sequence`

**How it showed:** The target had its tables already, and gave out invoice number 1 again.

**Cause:** `setval(to_regclass(name))` does nothing for a missing name. The differences that a move began with were accepted unseen.

**Fix:** A sequence is matched by the column that owns it, and else by name. One with no counterpart stops the cut-over. The check, the first run and the cut-over print each accepted difference.
Refusing to start over them was the other way, but every edited dump has some, and `--accept-schema` would then have hidden later ones.

**Test:** `test_a_sequence_is_found_by_its_column_or_else_named` in `tests/clients/test_follow_exactness.py`.

**Cost:** None known.
