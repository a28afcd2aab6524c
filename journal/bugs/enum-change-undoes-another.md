# An `ALTER TYPE` that waited undid a committed change

**Found by:** tests of races.

**Cases:** `races/enum-change-undoes-another`

**How it showed:** A committed comment was lost, or, after two enums had swapped names, a committed label.

**Cause:** `alter_enum` copied the enum before it had the directory's lock, and could have seized another enum than the one that it
changed.

**Fix:** It seizes the enum, locks the directory, finds the name again, and only then copies.

**Test:** `a_change_of_an_enum_undoes_no_other` in `crates/sql/tests/sessions/concurrent_ddl/renames.rs`.

**Cost:** None known. Speed was not measured.
