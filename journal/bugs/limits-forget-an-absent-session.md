# Connection limits and `DROP DATABASE` forgot a session that was on no node

**Found by:** tests of rights.

**How it showed:** After a restart of all nodes, or 4 s behind a frozen proxy, a role's idle sessions no longer counted. Others took their places, and both then went on. Their database could be dropped without `FORCE`.

**Cause:** Both asked only the nodes and the keepers' short memory, and not [the roll](moved-worker-loses-its-job.md).

**Fix:** Both read the roll. A session that a count leaves out is first ended for good, and a limit ends only as many as it must.

| Option, after a restart of all nodes | Why not |
| --- | --- |
| Count each entry for 60 s, as a listing does. | The proxy has mostly died too. A pool that is near its limit would be locked out for a minute. |
| Check the limit again as a session is resumed. | A limit is for new sessions only, so lowering it would end those that move. |

So an entry that no keeper has heard of counts until 4 s after the last death, and then yields to a log-in that needs its place, or to `DROP DATABASE`. Both wait until then. At first the log-in got `53300` meanwhile, and the drop needed `FORCE` for 60 s, where 0.8.0 refused neither.

**Test:** proxied `between::a_session_that_has_long_been_on_no_node_keeps_its_place_and_its_database` and the three after it, with the planted `limit-forgets-an-absent-session`, `drop-forgets-an-absent-session`, `limit-refuses-after-a-cold-start` and `drop-refuses-after-a-cold-start`.

**Cost:** A log-in under a limit reads the whole roll. After a crash of everything, it can wait for 4 s. Like any log-in, it gets `57P03` after 3 s, which a proxy retries.
