# The cut-over missed a change of parentheses or of a time's precision

**Found by:** a tester who tried to break the fixes of `baton follow`, and the author of the next fix.

**Cases:** `follow/cut-over-misses-a-precedence`

**How it showed:** `--finish` took `(x + 1) * 2` for `x + 1 * 2` in a `BEGIN ATOMIC` body, and a default of `current_timestamp(0)` for `current_timestamp(6)`. This is what [the fix](cut-over-ignores-expressions-and-privileges.md) of `cut-over-trusts-a-plan` and `cut-over-misreads-a-number` left. By reading, casts between integers and parts of a query pass too. `NOT VALID` on a domain's check was seen to pass once. The case has none of those.

**Cause:** `crates/follow/src/schema/expressions.rs` compares plans, which omit parts of an expression, and words, from which it drops parentheses and casts.

**Fix:** PostgreSQL judges. It reads each side's text into a temporary routine or view, in a transaction that is rolled back, and prints that until the print has settled. Its print has all that its tree has, so the comparison of plans and the rules for words are deleted. A literal that may be an array or a row is compared as a word, since reading it could run a domain's check as the superuser. Between two Batons the words must be the same.

A tester of the operator's tools meanwhile showed that `LIKE` passed for `NOT LIKE` in a body (`cut-over-misses-a-negation`), and that a partition's default, `INOUT` and a routine's time zone were passed over (`cut-over-misses-modes-and-settings`). Those are compared now, and so are arguments' defaults and `NOT VALID` on a domain's check.

| Other design | Why not |
| --- | --- |
| An exact form of Baton's bound tree | It would differ wherever PostgreSQL's print adds a cast or respells an `IN`, and needs a new function on the nodes. |
| PostgreSQL's `debug_print_parse`, which needs no DDL | It can't bind a routine's named arguments, and its tree for a printed `IN` of `varchar`s is not the original's. |
| Doubt a text that has changed on one side only | It misses two different changes. |

**Test:** `test_only_what_is_the_same_counts_as_the_same` in `tests/clients/test_follow_exactness.py`.

**Cost:** The follower's role needs `TEMPORARY` on PostgreSQL, and leaves a few dead rows in its catalogs whenever a schema has changed. An event trigger that is `ENABLE ALWAYS` sees that DDL. PostgreSQL 15 misprints an unnamed argument of a `BEGIN ATOMIC` function that returns a table, so such a function always differs. Nor can it be dumped.
