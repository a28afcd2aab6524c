# An old change of key refused a key-share lock

**Found by:** tests of the core, as [a lead](leads-core.md).

**Cases:** None.

**How it showed:** Above read committed, a foreign key's check got a needless `40001` if its parent's key had changed before the snapshot, and the parent had been updated often since.

**Cause:** `Spill::rekeyed` says that a row's history has a change of key, but not when.

**Fix:** The lock is taken, and the history is then read back to the snapshot. The stored format is as it was.

**Test:** transactions `isolation::a_key_share_lock_passes_a_change_of_key_from_before_its_snapshot`.

**Cost:** That read, in place of the error.
