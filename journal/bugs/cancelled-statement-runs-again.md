# A statement that an operator had cancelled ran again

**Found by:** the tester of the proxy's trunks.

**Cases:** `trunks/cancelled-statement-runs-again`

**How it showed:** `pg_cancel_backend` stopped a `DELETE`, and the session was shown as idle. The reply with the error was lost, and the `DELETE` ran again and committed.

**Cause:** Only the proxy remembered a cancel, and only its own client's.

**Fix:** Before `pg_cancel_backend` returns, the session's node stores the cancel, under a digest of the session and the position of its last note. A second run looks for that wherever it begins at a note. The key has the form of a session's ending, so it needs no level. An answer from the old node would not do, since that may be dead.

**Test:** `crates/proxy/tests/proxied/cancels.rs`, with the planted bug `operators-cancel-is-not-stored`.

**Cost:** Such a cancel of a proxied statement waits for one flush of the log, and leaves one or two keys of 13 bytes for good. Each exchange that is run again reads one leaf.

**Left:** A cancel is missed if one exchange has committed and gone on to the cancelled statement, and both replies are lost.
