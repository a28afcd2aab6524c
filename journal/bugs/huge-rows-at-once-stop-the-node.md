# Many huge rows at once evicted or aborted their node

**Found by.** The tester of `t-drivers`.

**Cases.** `t-drivers/large-values-evict-the-node`, `t-drivers/large-rows-abort-the-node`

**How it showed.** 150 sessions that each selected an array of 17 MB got a node with one core evicted. 60 that read a stored value of 17 MB aborted a
node with 600 MB.

**Cause.** An earlier fix converts such a row on another thread, and each session got a thread of its own. Together they took the core from the
worker. Each had also asked for room before any had allocated, so all counted on the same free memory.

**Fix.** A node runs one conversion for each of its workers, of rows, `COPY` fields and parameters alike. The others wait in order, until a cancel or
their timeout. Each asks for room when its turn comes.

**Test.** `huge_rows_are_converted_in_turns_and_each_needs_room_when_its_turn_comes` and `the_wait_for_such_a_turn_can_be_canceled`, in
`crates/sql/tests/no_room.rs`.

**Cost.** A node with more cores than workers converts fewer huge values at once. Smaller values are not concerned.
