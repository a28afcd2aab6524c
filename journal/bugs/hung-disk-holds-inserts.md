# A block server's hung disk held inserts for minutes

**Found by.** Tests of block servers.

**Cases.** `block-servers/hung-disk-holds-inserts`

**How it showed.** With one copy, inserts that needed a new extent waited 60 s and more, where 4 s are promised.

**Cause.** A reservation had a round's default patience of 30 s, and a node's waiters took that in turn.

**Fix.** It has a read's patience. Once that has run out, reservations on the same team fail at once for a moment.

**Test.** storage `slices::disks::reservations_that_queue_for_a_hung_disk_share_one_short_wait`.

**Cost.** An insert gets `40001` if a disk takes over 4 s to reserve room.
