# A client that closes while it connects gets an error

**Found by.** Tests of the applications.

**Cases.** `applications/early-hang-up-gets-an-error`

**How it showed.** With node-postgres, `client.connect(); client.end()` ended the application with an uncaught `08P01`.

**Cause.** The driver sends `Terminate` as its first bytes, which were read as the length of a startup packet.

**Fix.** That opening closes the connection without a word, as in PostgreSQL.

**Test.** `crates/proxy/tests/proxied/logins.rs`: `a_goodbye_before_the_startup_packet_gets_no_error`.

**Cost.** None.
