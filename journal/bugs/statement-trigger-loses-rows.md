# A statement's trigger was never shown some rows

**Found by.** Testing.

**Cases.** `reported/wrong_statement_trigger_loses_rows.sql`

**How it showed.** A cascade reached a table in two steps, and a row trigger read the transition table between them. The statement's trigger saw only the rows of the second step.

**Cause.** Reading closed the capture, but the marks that make a statement's trigger fire once were kept for the whole statement. So the second step withdrew the first one's event.

**Fix.** The marks are part of the capture.

**Test.** sql `scripts::queued_events`, and the comparison's `cascades`.

**Cost.** None.
