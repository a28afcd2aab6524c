# One role could make the audit log lose others' entries

**Found by:** the tester of rights and log-ins.

**Cases:** `rights/one-denial-makes-the-audit-log-lose-entries`

**How it showed:** A role with no privilege sent denied statements with a name of 16 MiB. On a sound disk, up to 475 statements of an audited role then had no entry.

**Cause:** A denial's whole message became its `reason`, and whatever came behind 16 MiB of waiting entries was dropped. Very many short entries could have done the same.

**Fix:** Names and reasons are cut to 1 KiB, with a mark. A session whose entry finds the log 2 MiB behind waits before its next statement, also within a routine. To drop a flooder's own entries instead would have let an audited role hide its reads. Relations are not cut, for the same reason.

No session waits for a write that has taken 2 s, so a dead disk stops no payments. Only then can the queue fill.

**Left:** A crash still loses the entries that were not yet written. To wait for the file would add a sync to each audited statement while it holds its locks, and was not built. A role can also fill the log's disk in time, unless the file is rotated.

**Test:** sql `least_privilege::audit_log::no_denial_makes_a_long_entry` and `a_session_that_outruns_the_log_waits_for_it`.

**Cost:** The queue may take 64 MiB. A disk that stalls can delay audited sessions by 2 s.
