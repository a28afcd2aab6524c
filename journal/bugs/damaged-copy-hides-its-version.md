# A damaged copy hides its version while another server is away

**Found by:** running storage's tests with other random streams.

**Cases:** none.

**How it shows:** With three copies, one block server is away, and a block is damaged on a second, which can't reach the third to mend it. The third has a sound copy, yet every read of that block meets an outage until one of those faults ends. That happened in 11 of the first 22 seeds of `slices::copies::a_backup_reads_a_block_that_is_damaged_on_one_server_while_another_is_away`, whose own three seeds miss it.

**Cause:** A read asks one server for the page, and another for its version. If the first has the damaged copy, it answers with an error and is never asked for its version, so no majority of versions comes together. A backup's reads do ask.

**Fix:** `find`, in `crates/storage/src/client/reading.rs`, asks each server that has failed for its version. The test now tries all six orders of the servers.

At first a read from one complete server then took that answer for the page, and its node stopped. It now looks only at the answers to reads.

**Test:** That one, and `a_damaged_copys_version_is_not_taken_for_its_page`.
