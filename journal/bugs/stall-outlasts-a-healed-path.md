# A connection to storage stayed stuck after its path had healed

**Found by:** testing.

**Cases:** `network/stall-outlasts-a-healed-path`

**How it showed:** Large packets were lost for 30 s, and nothing committed for 23 s more.

**Cause:** The server's small beats still came, so the client kept the connection, and waited for TCP's next retransmission.

**Fix:** Each beat says whether the server has been listening and has received no byte. A client with unanswered requests sends heartbeats, so it
counts such a beat as silence, and dials again after 2 s.

**Test:** `crates/storage/tests/storage/paths.rs`. The planted bug `clients-keep-a-connection-that-carries-nothing` is the old rule.

**Cost:** Two plain stores for each request on the server, and one atomic addition for each read of a socket. Not measured.
