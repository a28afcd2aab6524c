# A new block server took all of a small database

**Found by.** Tests of block servers.

**Cases.** `block-servers/new-server-takes-all-the-data`

**How it showed.** A third server took all 144 MiB, and left the other two empty.

**Cause.** A move took its team's lowest slices, and a database under 32 GiB uses only the lowest.

**Fix.** A move takes evenly spaced slices.

**Test.** `map::tests::a_new_server_takes_its_share_of_a_small_database_too`.

**Cost.** None.
