# A test's probe for a free port could keep that port

**Found by:** one run of `tests/cli` on a busy machine.

**Cases:** None.

**How it showed:** As the suite began, a node exited with "Address already in use", and its test gave up waiting.

**Cause:** Inferred. The probe listens on the port and closes its socket. A child that another test is starting at that moment shares the socket until its `exec`.

**Fix:** The probe shuts its listener down, which frees the port whoever shares the socket. It looks UDP ports up, and binds none.

**Test:** None. Only the tests' harness had the fault.

**Cost:** None.
