# A dump changed views that had a literal with no alias

**Found by:** tests of the operator's tools.

**Cases:** `operator/dump-changes-views`

**How it showed:** After a dump and a load, `ORDER BY text` sorted by the literal `'note'::text`, keys of `to_jsonb` changed, and a column
took a renamed enum's name. A view with `FETCH FIRST '3' ROWS` did not load.

**Cause:** A spelled cast names its column, and only the outermost `?column?` was put right.

**Fix:** To spell a view, the binder replays it over the listing, with no lock, and notes what the marks don't say (`Speller` in
`crates/query`). Each expression with no alias, at any depth, gets `AS` and its first name if its spelled text would have another. No format
changes, so old views are covered.

**Test:** `a_spelled_cast_names_no_column` in `crates/sql/tests/sessions/shown_definitions.rs`.

**Cost:** Showing a view's text now binds it, for each row of `pg_views` and `information_schema.views` too. Not measured.
