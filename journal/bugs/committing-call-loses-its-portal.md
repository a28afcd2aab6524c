# Open: a procedure that commits loses its own portal

**Found by.** The tester of the clients.

**Cases.** `drivers/committing-call-loses-its-portal`

**How it showed.** A `CALL` that commits, and was read with a row limit of 1, got `34000` at its second `Execute`. Its work after the `COMMIT` was then rolled back.

**Cause,** read and not proved. `Block::commit` closes all portals, and so the one that is running.

**Fix:** Open. A procedure's `COMMIT` must spare the running portal, and so must its `ROLLBACK`.

**Test:** Its cases, in `tests/cases`.
