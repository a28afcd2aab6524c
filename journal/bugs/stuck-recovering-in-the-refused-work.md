# "Progress: stuck recovering" in the work that CI refused

**Found by:** CI, on that work's simulator with `--seed 25 --stack blocks`.

**Cases:** none.

**How it showed:** Node 11 left for a wrong MTU, the fault healed 60 ms later, and the node did not ask to join again within the 30 s that the run
allows.

**Cause:** That work added a test of a link's speed (`protocol/speed.rs`). A build with two more log lines showed the order. A transfer took 457 ms
while no witness had yet reported, so it was taken for a trouble that all share, and the next was put off for 72 s. A witness reported 40 ms later,
the link was then called narrow, and only another transfer could clear that.

**Fix:** None is needed here. Main has no such test. Its only waits before a join are the probation and the back-off, and its tests of the paths
repeat every 500 ms. If that work returns, a link that is found narrow must be tested again at once.

**Test:** none.

**Cost:** None.
