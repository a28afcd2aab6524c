# A computed key could repeat before the upgrade had checked it

**Found by:** testing.

**Cases:** `levels/generated-key-repeats-before-its-check`

**How it showed:** Between `baton finalize` and its table's check, a unique generated float took one row twice, and queries read the old value. A unique index on such a float had the same gap. A key that a routine generates had it from the first new node's start.

**Cause:** Nothing guarded these before their checks, which come one after another.

**Fix:** Unique indexes on such columns are now marked during the roll, like those on expressions. A routine's values are compared then too.
From `baton finalize` until the checks are done, a node computes each such float both ways. A transaction that has met a difference can't commit a write to a table with a marked index. Statements compute generated floats from their expressions meanwhile.
Making all writers wait for the check would have stopped them for as long as any earlier table's check takes.

**Test:** In sql `raised_level`: `a_float_key_is_not_taken_twice_before_its_check` and `a_generated_key_that_a_new_node_computes_otherwise_is_not_taken_twice_amid_the_roll`.

**Cost:** Until the checks are done, those functions take about twice as long, and a few writes get `40001`. A generated key whose routine was replaced needs a `REINDEX` during the roll too.
