# A temporary slot outlasts an error of its session

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/temporary-slot-outlasts-an-error`

**How it showed:** A consumer made a temporary slot, failed in its first copy, rolled back and began again on the same connection. It got `42710`. PostgreSQL 15 had dropped the slot at the error.

**Cause:** Read, and not proved by a patch. Only `drop_slot` and the session's end clear `Replication::slots`.

**Fix:** Open, and not yet tried. `Conversation::fail` should drop them too.

**Test:** `clients/temporary-slot-outlasts-an-error` in `tests/cases` is expected to fail.
