# One passing failure of the store ended a backup, or made a gap

**Found by:** testing.

**Cases:** `restores/full-folder-breaks-the-archive`, `reported/store-says-try-again`

**How it showed:** A disk that was full for 3 s, or one `409 OperationAborted`, cost an archive a gap until its next base.

**Cause:** Only a list of five answers, and broken connections, were retried.

**Fix:** Once a command is under way, it retries every answer of a bucket that is not final, and a folder's timeouts and stale handles. An archive retries every failed upload. Both do so for 15 minutes.

**Test:** `a_backup_sends_an_upload_again_unless_the_refusal_is_final` in `tests/cli/backup.rs`, and `a_store_that_fails_for_some_seconds_leaves_no_gap` in `crates/backup/tests/backup/writers.rs`.

**Cost:** A lasting refusal with an unknown code ends a backup only after 15 minutes.
