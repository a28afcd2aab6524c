# A child locked its parent before its statement ended

**Found by.** Testing.

**Cases.** `forms/parent-is-locked-before-its-statement-ends`

**How it showed.** Two payments got `40P01` if each inserted an entry, and locked its account later in that statement. So did a batch that waited for a duplicate key.

**Cause.** The parent was locked as each row was written, unless that would wait.

**Fix.** The check is queued, unless the statement writes one row and runs no code. A load still locks at once after its first 1,000 events.

**Test.** sql `rechecks::key_locks::a_statement_holds_no_parent_while_it_waits_for_something_else`.

**Cost.** A statement that writes several children reads each of the first 1,000 again, once for each foreign key.
