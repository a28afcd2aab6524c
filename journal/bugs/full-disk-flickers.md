# A passing lack of room is taken for a lasting one, and the reverse

**Found by:** the testers of `power` and `upkeep`.

**Cases:** `power/full-disk-breaks-a-prompt-archive`, `power/full-disk-refuses-transaction-ids`, `power/full-server-refuses-its-freed-room`, `upkeep/held-log-refuses-inserts`, `upkeep/freed-server-stays-unhealthy`

**How it showed:** On a full disk, prompt backups failed and `pg_current_xact_id()` got needless `53100`s. The log held for a stalled archive refused inserts. A block server did not use room that it had freed, and stayed unhealthy after room was made.

**Cause:** Read: `is_disk_full` is true for a moment whenever the journal wants a segment, and false when a reservation fails. Its callers each guess which it means. Only the next reservation clears `is_tight`, and `allocate` needs a whole ballast even for a vacant place.

**Fix:** Open. Give the flag both states, end only a hold that keeps whole segments, and look for room on a timer.

**Test:** Its cases, in `tests/cases`.
