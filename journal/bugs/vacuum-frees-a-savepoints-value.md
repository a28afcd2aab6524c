# The vacuum freed a value that a savepoint needed

**Found by** tests of the core.

**Cases:** `core/vacuum-frees-a-savepoints-value`

**How it showed.** After `ROLLBACK TO` and `COMMIT`, 15 of 35 rows could be neither read nor deleted.

**Cause.** A locker that overfills a cell moves the writer's older version to overflow, under the locker's ID. The writer then shelved that version. The vacuum saw an ended owner and no reference.

**Fix.** Once the value's storer has ended, the vacuum also outwaits whoever is writing the row, and reads the cell again. The sweeper does not wait for either: it looks again in its next round.

**Test.** `the_vacuum_spares_a_savepoints_value_that_a_locker_moved_to_overflow`, with the planted bug `vacuum-ignores-shelves`.

**Cost.** A lost value stays until its row's writer has ended.
