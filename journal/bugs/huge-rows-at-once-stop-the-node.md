# Many huge rows at once evicted or aborted their node

**Found by.** Testing.

**Cases.** `t-drivers/large-values-evict-the-node`, `t-drivers/large-rows-abort-the-node`

**How it showed.** 150 sessions that each selected an array of 17 MB got a node with one core evicted. 60 that read a stored value of 17 MB aborted a
node with 600 MB.

**Cause.** An earlier fix converts such a row on another thread, and each session got a thread of its own. Together they took the core from the
worker. Each had also asked for room before any had allocated, so all counted on the same free memory.

**Fix.** A node runs one conversion for each of its workers, of rows, `COPY` fields and parameters alike. The others wait in order, until a cancel or
their timeout. Each asks for room when its turn comes.

That alone still aborted the small node, for two more reasons. The reply's buffer doubled when the command's tag followed the row, and now has room for it.
And the allocator kept freed blocks of 17, 34 and 68 MB in arenas that can't be joined. A node with under 2 GiB now maps each block of 8 MiB or more by itself.

The readers then filled the heap to just where each was refused when it came to send its row, and none got through. So a conversion that runs alone asks
for half of its room.

**Test.** Three tests of huge rows and their turns in `crates/sql/tests/no_room.rs`, and `memory::each_of_many_readers_of_a_huge_value_gets_it_or_is_refused`
on a real node.

**Cost.** A node with more cores than workers converts fewer huge values at once. One with under 2 GiB faults in each huge block anew.
