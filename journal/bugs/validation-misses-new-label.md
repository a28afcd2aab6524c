# `VALIDATE CONSTRAINT` failed on a label that was added meanwhile

**Found by.** Testing

**Cases.** `races/known-n2-enum-labels`, its first half

**How it showed.** Every row met the check, and its validation got `23514`. Beside updates of big values it could also get `40001`.

**Cause.** `verify_rows` read the latest rows beside writers, with no snapshot, and with the enum's labels as of its start.

**Fix.** It reads at one new snapshot, and learns the labels after taking that.

**Test.** `crates/sql/tests/sessions/old_snapshots.rs`: `validating_a_check_reads_one_snapshot_and_knows_its_labels`.

**Cost.** A validation keeps old row versions alive while it runs, as a query does.
