# The cluster page blames the surviving node, and has other faults

**Found by:** a tester of the cluster page, in Chromium.

**Cases:** None. The steps are below.

**How it showed:**

| Steps | What the page showed |
| --- | --- |
| Freeze nodes 2 and 3 of three for 3 s, twice within 30 s. | The headline blamed node 1. |
| Then restart node 1. | Two outages of 2.4 s became faults of node 1 that took 31 and 39 ms, in an open tab too. |
| Keep two nodes frozen, or stop storage. | The history was blank during the first, and had no line for the second. |
| Hold `LOCK TABLE` for 4 s under `pgbench -M extended`. | The longest run was 4 ms. With `-M simple` it was 4 s. |
| Let a query run for 8 s, into its `statement_timeout`. | It was not among the longest runs. |
| Compare the table of storage with `du`. | 48 MiB of blocks, 80 of logs and 277 free were called 53% full. |
| Wait for a row in a second database. | The wait was for a "tuple", with no table or database. |
| Open it 390 px wide, with a statement that was not forwarded, and a slot's name of 63 characters. | The column "Why" was four letters wide, and the name widened the page. On a desktop, a long key pushed the hot rows' rates out of sight. |

The same tester resumed a slot that was in doubt and let it be lost, after which the manual's query gave its lag of about 1 MB as 26 TB. The page also [stays green for a slot in doubt](slot-in-doubt-raises-no-alert.md).

**Cause:** Read in part. `unsteadyNodes` in `page.js` ignores why a node left, and `recoveries.js` builds the history anew from what the nodes still remember. A statement's time leaves out a wait while it is parsed. No column has the ballast or the disk's total. The other causes were not traced. `slot_lags` also gives no slots after 1 s, which should turn a warning green on a very slow node.

**Fix:** Open, and not yet tried. Each needs a test in a real browser.

**Test:** None in CI. These were seen in a browser, and have no script.
