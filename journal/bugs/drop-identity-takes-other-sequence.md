# `DROP IDENTITY` dropped a column's old serial sequence too

**Found by:** tests of values.

**Cases:** `values/wrong_drop_identity_takes_other_sequence.sql`

**How it showed:** After a serial had become an identity, `DROP IDENTITY` dropped both sequences, and `OWNED BY NONE` on the old one
got `0A000`.

**Cause:** Every sequence that an identity column owned was taken for the identity's.

**Fix:** Both compare with the sequence that the column's default names.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
