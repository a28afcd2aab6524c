# A dump held enum labels and schemas from after its snapshot

**Found by.** Testing

**Cases.** `snapshot-sees-later-enum-label`

**How it showed.** A migration added a label and a schema, and recorded itself in a table. An older repeatable-read snapshot saw the label and the
schema in the system tables, but not the record.

**Cause.** The system tables took relations from the snapshot, but schemas, enums and roles from the latest directory.

**Fix.** They read the directory at the snapshot too. Names and rights still go by the latest. A transaction that has run DDL of its own is still
shown the latest directory, since its relations may refer to that.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `the_system_tables_show_no_label_schema_or_role_from_after_the_snapshot`.

**Cost.** Such a transaction decodes the directory once more. Not measured.
