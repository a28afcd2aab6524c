# `COPY` and `json_to_record` misread intervals with fields

**Found by.** Testing.

**Cases.** `sql/wrong_copy_of_interval_fields.sql`

**How it showed.** `30` was stored as 0 in an `interval day`, where `INSERT` stores 30 days.

**Cause.** Both read the text without the column's modifier, so as seconds, and then cut it to the fields.

**Fix.** Both use `parse_literal`, as `INSERT` does. Values that were stored wrongly can only be loaded again.

**Test.** sql `scripts::copy_formats`.

**Cost.** None.
