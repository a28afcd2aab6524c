# A library's panic during DDL stops the node

**Found by:** a lead from testing. No statement is known to trigger it.

**How it showed:** With a planted panic. One in DDL's own code ends only its connection, and its transaction is rolled back. One inside a library that DDL calls aborts the process.

**Cause:** A panic is contained or not by its place in the source. A library's place doesn't say whether the caller was DDL, or shared code such as the cache, whose panics must stop the node before any destructor runs.

**Fix:** Open. A backtrace would name the caller, but shipped programs have no line tables, and inlining mixes the crates' symbols. Containing all such panics in DDL would risk a corrupted block to spare a restart.

**Test:** `panics::a_bug_in_ddl_stops_no_node`, and `nor_does_a_panic_in_a_library_that_ddl_calls`, which is expected to fail.
