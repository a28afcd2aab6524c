# A dump put a space into `N'open'`

**Found by:** tests of SQL.

**Cases:** `dump-splits-a-national-literal`

**How it showed:** A definition with `N'open'` was dumped with `N 'open'`, which did not load. No release had the bug.

**Cause:** [The new spelling](dump-changes-views.md) put a space between any word and a quote.

**Fix:** It puts one only between two names, as before.

**Test:** `a_literal_keeps_to_the_word_before_it` in `crates/sql/tests/sessions/shown_definitions.rs`.

**Cost:** None known. Speed was not measured.
