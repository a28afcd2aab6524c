# A node that keeps crashing hangs CREATE DATABASE

**Found by.** Tests of the proxy's fixes.

**Cases.** `repairs/dying-node-hangs-create-database`

**How it showed.** While one node of three was killed and restarted every second or two, `CREATE DATABASE` on another had no answer in 20 s. Meanwhile a log-in to its template got `57P03`. No release has this bug.

**Cause.** Since [moving sessions are counted](moving-session-is-nowhere.md), copying, renaming and dropping waited for 4 s without any death, however long that took.

**Fix.** They also go on once the database has had no session for 5 s. A node that dies within that time had none to lose.

**Test.** `crates/proxy/tests/proxied/between.rs`: `a_node_that_keeps_dying_does_not_keep_an_unused_database_in_use`.

**Cost.** None.
