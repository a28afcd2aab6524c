# A planted bug was caught only by luck

**Found by** the first change of code after 18f433c, which failed `every_planted_bug_is_caught`.

**Cases:** none. It is a fault of a test.

**How it showed.** `mirrors-ticks-out-of-order went unnoticed`, after a change that had nothing to do with ticks.

**Cause.** Random runs caught that bug in 1 of 100 seeds with mirrors, and the test runs 50 such seeds. Every change of code gives each seed a different run, so more than half of all commits would fail.

**Fix.** A workload of its own has the mirrors take turns at being slow, which overtook a tick in 7 of 8 seeds. The commit pipeline asserts, in builds with debug assertions, that each batch's timestamps are above the last one's. So the first overtaken tick gives the bug away, and not only one that a client notices. The random runs and their limits are unchanged.

**Test.** `crates/sim/tests/ticks.rs`.

**Cost.** None.
