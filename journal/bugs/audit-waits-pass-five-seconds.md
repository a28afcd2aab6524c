# Open: the audit's waits pass 5 s on a busy machine

**Found by.** The project's audit.

**Cases.** `tests/audit/storm.py --storage-servers 3 --seconds 120 --seed 1`

**How it showed.** At 38dea13, beside other work that kept the load average near 50 on 32 cores, 41 of 122,274 transactions waited over 5 s
through 23 faults. No other promise was broken, and `baton check` passed.

**Cause.** Not found. The starving waiters that had cases of their own are fixed.

**Fix.** Not attempted.

**Test.** The audit itself, which needs root and which CI does not run.
