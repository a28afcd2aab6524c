# `setval` outlasted a rollback after an `ALTER SEQUENCE` that changed nothing

**Found by:** a lead from tests of values.

**Cases:** None.

**How it showed:** A migration that altered a sequence to what it was, set it back and failed left it set back, so values came twice.
PostgreSQL rolls the `setval` back.

**Cause:** A new counter was taken only if an option's value changed.

**Fix:** Every option but `OWNED BY` takes one.

**Test:** `crates/sql/tests/scripts/kept_constraints.sql`.

**Cost:** None known. Speed was not measured.
