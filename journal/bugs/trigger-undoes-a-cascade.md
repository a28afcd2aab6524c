# A trigger that undoes a cascade goes unnoticed

**Found by.** Seed 328 of `baton-compare code`.

**How it shows.** A parent's key changes, and the child's `BEFORE UPDATE` trigger returns the old key. Both servers then keep a child without a parent. But if the transaction had already written that child, PostgreSQL gives `23503`.

**Cause.** `Cx::note_write` never checks a foreign key that an update leaves unchanged. PostgreSQL does for a row of its own transaction, since the check that it queued for the earlier version is void.

**Open.** A fix needs the write to report whose version it replaced. The test is `a_child_of_this_transaction_is_checked_when_a_trigger_undoes_its_cascade`, which is expected to fail.
