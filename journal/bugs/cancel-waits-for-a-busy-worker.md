# A cancel waits for a worker that is within a built-in function

**Found by:** the author of [the fix that lets a cancel stop such a function](built-in-function-ignores-a-cancel.md).

**Cases:** `sessions/cancel-waits-for-a-busy-worker`

**How it showed:** On a node with one worker, a row of costly `LIKE`s was cancelled after 0.2 s. It ended after 1.03 s, with the meter's `54000`. A `pg_sleep` ended at once, with `57014`.

**Cause:** A cancel comes on a new connection. One worker accepts that, and any worker may be given it to read. If either is computing a row, the request lies unread until that turn ends. A statement's timeout needs no message, and is heeded.

**Fix:** Open. A thread that runs no SQL would have to accept each connection, do its TLS handshake and read its first packet, and only then hand it to a worker. A cancel that another node passes on would need the same. That changes the path of every log-in, for a delay that the meter bounds.

**Test:** The case, which is expected to fail.

**Cost:** None yet.
