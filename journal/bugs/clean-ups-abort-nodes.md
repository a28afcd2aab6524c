# Dropping many sessions' temporary tables aborted nodes

**Found by:** testing.

**Cases:** `strain/cleanup-after-a-crash-aborts-survivors`, `strain/closing-sessions-abort-node`, `strain/function-lists-abort-node`

**How it showed:** When 2,000 sessions with a temporary table closed, their node ran out of memory. When a node with 800 died, the oldest survivor did, and then each node that took its place.

**Cause:** All clean-ups ran at once, and each held its own list of the relations and its own copy of every routine. So did any transaction that dropped something.

**Fix:** Four clean-ups run at a time. One that waits a second for a lock gives up its turn. Lists of definitions share each committed version of a routine.

**Test:** `tests/cli/memory.rs`: `many_sessions_with_temporary_tables_close_together`, `many_sessions_with_temporary_tables_die_with_their_node` and `many_transactions_list_large_routines_at_once`.

**Cost:** Temporary tables outlast a crowd of sessions for longer.
