# Open: at 60,000 a second, the feed stayed behind after faults

**Found by:** the benchmark on sixteen machines, at `16077fc6`, in two runs of three.

**Cases:** None.

**How it showed:** With no fault, one slot on all tables lagged by 1.7 s at most. In a run with an eviction the lag reached 9.6 s. In one with a kill, and then a freeze of the second oldest node, the stream stood for 6 s.
It then carried 22,000 to 33,000 of 45,000 commits a second until the load ended, by when it was 21 s behind, and `pg_current_wal_lsn()` took as long. The consumer didn't check the stream against the tables.

**Cause:** Not traced. The call's wait shows that the sealer was behind, and not the sender or the consumer. Some machines had lost cores to their hosts, and the sealer is placed with no regard to that. A note that is older may also cost more, since its leaves have moved on.

**Fix:** Open. First time a round's steps under a backlog.

**Test:** None, since the cause is not known well enough to stage it.
