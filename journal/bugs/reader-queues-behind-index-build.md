# A request waited behind waiters that it had no conflict with

**Found by:** tests of the fixes to rows, locks and definitions. The first form came with [the reader's place in the queue](table-lockers-starve-readers.md).

**Cases:** `reader-queues-behind-index-build`

**How it showed:** A `SELECT` waited for the commit of a `CREATE INDEX`, and a child's insert for that of a plain update of its parent, when another such statement was queued ahead.

**Cause:** Only the first waiter at a gate visited the cell, whatever the modes.

**Fix:** A gate knows its waiters' modes. When the first begins a wait, or a later one gives up, those that conflict with nobody ahead are let through. Only a waiter that conflicts holds back a newcomer.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_reader_does_not_wait_behind_builders_of_indexes` and `a_child_does_not_wait_behind_updates_of_its_parents_other_columns`.

**Cost:** The first waiter looks over its gate before each wait. Not measured.
