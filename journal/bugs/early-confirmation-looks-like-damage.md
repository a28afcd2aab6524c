# A consumer that confirms ahead of its stream gets an error of damage

**Found by:** a tester of the change feed.

**Cases:** `feed/early-confirmation-looks-like-damage`

**How it showed:** A consumer started at 0/0 with a backlog of 120 MB, and at once confirmed a later position that it had stored itself. Its stream ended with `XX001`, "a stored part of the change feed is malformed". A new connection worked. PostgreSQL goes on.

**Cause:** Read, and not proved by a patch. `Feed::retain` frees the chunks below the confirmed position, though the open cursor has yet to read them. `Cursor::fill` in `crates/transactions/src/feed/cursor.rs` takes the hole for damage.

**Fix:** Open, and not yet tried. While a stream is open, no more should be stored as confirmed than its cursor has passed.

**Test:** `feed/early-confirmation-looks-like-damage` in `tests/cases` is expected to fail.
