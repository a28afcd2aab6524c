# A regular expression with very many states held its worker

**Found by.** Earlier work that was not released

**Cases.** None.

**How it showed.** A pattern that repeats a class of characters 2,000 times, on some megabytes of text, ran for many seconds in one call.

**Cause.** The library's search can take the product of the text's and the pattern's sizes, and can't be stopped. The budget of steps counted bytes alone.

**Fix.** Where that product is large, an automaton is driven a byte at a time under [the meter](statements-hold-their-worker.md), which gives `54000` after a second.

**Test.** `crates/sql/tests/sessions/metering.rs`: `a_call_that_takes_too_long_or_makes_too_much_is_refused`. A test in `pattern/regex.rs` compares the two searches.

**Cost.** On long texts, a search no longer skips ahead to a literal, and a search for the first match reads the whole text. Not measured.
