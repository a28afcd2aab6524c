# A committed label was refused in place of one that had been rolled back

**Found by.** Tests of the drivers.

**Cases.** None.

**How it showed.** A transaction added a label and rolled back to a savepoint. When another session had then added one, the first got `55P04` for it.

**Cause.** The list of a transaction's new labels, which are known by position, ignored savepoints.

**Fix.** A rollback to a savepoint shortens it.

**Test.** `migrations::a_label_that_was_rolled_back_is_not_taken_for_the_next_in_its_place`.

**Cost.** None.
