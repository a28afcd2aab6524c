# Dropping an enum made queries of the system tables fail

**Found by:** testing.

**Cases:** `dropped-enum-fails-catalog-reads`

**How it showed:** A query of `pg_constraint` or `information_schema.columns` about another table got `42704`, if a dropped check or default
had had a label of the enum. No release had the bug.

**Cause:** The relations came from one instant and the labels from a later one. Since [a missing label fails its
statement](labels-of-dropped-enum.md), that was an error.

**Fix:** A listing keeps a directory that has its constants' enums: that of its snapshot, or else it is read again.

**Test:** `the_system_tables_can_be_read_while_enums_are_dropped` in `crates/sql/tests/sessions/old_snapshots.rs`.

**Cost:** Making a listing, which follows each DDL, also walks the definitions' constants. Not measured.
