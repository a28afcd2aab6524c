# `DROP TRIGGER` was refused while a deferred check waited

**Found by.** Testing.

**Cases.** `reported/refused_drop_trigger_with_pending_events.sql`

**How it showed.** A migration got `55006`, where PostgreSQL goes on.

**Cause.** It asked for the same as a rewrite does, though the events of a trigger that is gone are passed over.

**Fix.** It is refused only while a statement uses the table.

**Test.** sql `scripts::queued_events` and `scripts::partitions_inherit`.

**Cost.** None.
