# The stampede's test fails on a starved machine

**How it showed:** `two_nodes_die_and_their_orphans_stampede` failed once at a load average of 200.

**Traced** with a test build, on cores that other work shared. On four cores it passed four runs of four, with waits of up to 3.0 s. On two it failed four of five, each time at a limit of 5 s: three times for the update of all 2,048 accounts, and once for a client's wait of 5.04 s.

In those four the cluster was overloaded before the kills. It made 100 to 530 commits a second, and the 1,100 clients offer about 450 beside 35 that hardly rest. No half second passed without a commit, and only the two victims were suspected. The replay took 1.1 to 1.4 s. So this is the [wait for hot rows on a starved machine](audit-waits-pass-five-seconds.md), and no hang. The first failure's logs are lost, so it may have had another cause.

**Fix:** None, and the test is unchanged. `tests/run` gives it cores of its own.

It failed once more while a sweep of the simulator shared those cores: the update of all accounts took 6.1 s. In five runs after the sweep had ended, the survivors' longest waits were 249 to 410 ms.
