# The audit log has no replication commands

**Found by:** a tester of rights, log-ins and the audit log.

**Cases:** `rights/audit-misses-replication-commands`

**How it showed:** A role with `log_statement = 'all'` made a slot, dropped another's and streamed a published row, all by the replication protocol. The audit log had only its log-in. The same changes of slots by SQL functions were logged.

**Cause:** Read, and not proved by a patch. `replicate` in `crates/sql/src/session/replication/mod.rs` runs these commands without passing them to the audit log.

**Fix:** Open, and not yet tried. Each such command should get an entry, as a statement does.

**Test:** `feed/audit-misses-replication-commands` in `tests/cases` is expected to fail.
