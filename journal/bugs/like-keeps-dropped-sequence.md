# `LIKE` copied a default whose sequence was being dropped

**Found by:** tests of races.

**Cases:** `races/like-races-with-ddl`, its second half. The first is a definition that was kept too long.

**How it showed:** Beside `DROP SEQUENCE ... CASCADE`, the copy kept the default, and its inserts got `42P01`.

**Cause:** `append_like` took no lock on a copied default's sequence, so the drop did not wait for the copy and could not find it.

**Fix:** It locks the sequence, as `SET DEFAULT` does.

**Test:** `a_copied_default_goes_with_its_sequence` in `crates/sql/tests/sessions/concurrent_ddl/renames.rs`.

**Cost:** None known. Speed was not measured.
