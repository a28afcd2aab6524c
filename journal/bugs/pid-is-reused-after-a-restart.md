# A pid from before a restart named a stranger

**Found by:** testing, by reading.

**Cases:** None but the test.

**How it showed:** After a node's restart, `pg_terminate_backend` or `pg_cancel_backend` with one of its old pids hit a new session. A client's own cancel request did not, since it also needs the session's random key.

**Cause:** Each process numbered its sessions from 1. For the same reason, nodes whose IDs differ by 2,147 gave out the same pids.

**Fix:** A process starts at the microsecond of its first session, among its 999,999 numbers. As with PostgreSQL's pids, an old one can still come round: by chance once in a million for each open session.

**Test:** `crates/sql/tests/sessions/lives.rs`: `a_pid_from_before_a_restart_names_no_session_after_it`.

**Cost:** None.
