# A long replication command got its node evicted

**Found by:** the tester of rights.

**Cases:** `rights/replication-options-evict-a-node`

**How it showed:** A `START_REPLICATION` of 100 MB, with 50 million options, held its worker for 13 s, and the node left the cluster.

**Cause:** These commands have a parser of their own, which had no bound and runs outside the meter. A sender also compared each name in `publication_names` with each publication, every second.

**Fix:** A command may have 1 MiB, and a longer one gets `54000`. The parser looks at no more than that to tell a command from SQL. The sender keeps its names in a set.

**Test:** `a_replication_command_has_at_most_a_mebibyte` in `crates/sql/tests/sessions/feed_sizes.rs`.

**Cost:** A consumer can name about 16,000 publications of the longest name.
