# Publishing makes an update of a huge row fail

**Found by:** a tester of the clients and the proxy.

**Cases:** `clients/published-row-cannot-be-updated`

**How it showed:** Once its table had a slot, an update of a row with three arrays of 3 million times got `54000`. So did the deletion of a row with one array of 4 million, in a table with no key. The manual says that publishing never makes a write fail.

**Cause:** Read, and not proved by a patch. `capture_row` in `crates/query/src/exec/capture.rs` spells the row within the second that a row's computing may take. Sending the same row to a client has 30 s.

**Fix:** Open, and not yet tried. A huge row should be spelled away from the worker, as `huge::apart` does for a reply.

**Test:** None in CI. Its script in `tests/cases` is run by hand, since a faster machine may spell the row in time.
