# After a death, reads waited behind the block writes of slow mirrors

**Found by** the simulator's workload `long-logs`, in its first sweep. It has not been shown on real processes.

**Cases:** none.

**How it showed.** A node's writers outran disks of 200 KiB a second, and it died. A survivor's read of 100 rows then took 6 to 10 s or more, though the log fitted its reader and the scan ended within 0.1 s.
Four seeds of 400 failed so, all with three mirrors. No answer was wrong.

**Cause.** A read returned a version only once a majority was known to have it. If it found a block on one mirror, it wrote the page to a second, and waited behind all the writes
that were queued there. That also held up the other reads on its connection. With one mirror dead and another behind, it befell blocks that had long been confirmed.

**Fix.** No read that somebody waits for writes any more. It returns the newest page, and the version that a majority has. A replay builds on the page, and counts only that version
as stored, so the log and the past images are kept until the block has been written. A plain load needs no more, since it comes only once the newest version has been confirmed.
The background's check of stored versions still writes back, and now does so on the connection for writes.

Putting such a write at the head of the queue would not have done. It needs a slot of the staging file, and those are freed only when whole batches are in place.

**Test.** sim `mirrors::a_read_does_not_wait_for_a_slow_mirrors_queue_of_writes` fails without the fix. The storage crate's random load checks the new read. Seed 169 of `long-logs` failed just before
the fix, and all 400 seeds below 800 that have three mirrors passed after it. CI now runs eight.

The workload was also tried with the shipped bound of 256 MiB, and 200 s to fill the log. Six seeds passed, and took 1 to 3 minutes of a core each. Only two filled the log
to where writers are paced, so CI keeps the small bound.

**Cost.** A replay may write a block again that was durable on a mirror which had not answered yet.
