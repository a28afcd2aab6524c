# Open: a change of type is refused under a value that is read as two types

**How it shows:** With `CHECK (v BETWEEN c AND x)`, where `c` is `char` and `x` is `text`, a change of `v` from `varchar` gets `0A000`.

**Cause:** A check [keeps its meaning by casts](retype-changes-padding.md) in its stored text. There `v` stands once, and would need two.

**Fix:** Open. The `BETWEEN` or `IN` would have to be written out.

**Test:** sessions `rolls::a_type_can_change_under_a_between_that_reads_it_as_two`, which is expected to fail.
