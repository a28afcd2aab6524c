# A deadlock through a table lock went without a victim

**Found by:** fresh seeds of the simulator, at 1bb3afd. Tests of the clients and of the core then showed it on real processes, with no fault.

**Cases:** Seeds 6000498, 6000546 and 6000910, the three that failed of 1,000 from 6000000. `t-drivers/deadlock-with-a-migration-is-never-found`.

**How it showed:** All the waiters for one row stood still for 7 to 10 s or more. No check of data failed.

**Cause:** Two repairs of 0.5.0 met. Traces of the three seeds showed the same thing: a real deadlock through a strong table lock, which its members found again and again.
Under [the rule of one victim](deadlock-has-two-victims.md), the victim had to see nobody else in the cycle looking. But those that would leave the role to it
also said that they were looking. And [a look at such a cycle had come to take 300 ms](readers-that-lock-starve-a-change.md), of every 800. With a few members, one
nearly always was.

**Fix:** A look is silent. Only one that may be the victim then bids, for its second round, and lower bids are taken back until the highest has done
(`locks/deadlock.rs`).

**Test:** transactions `table_locks::a_long_deadlock_through_a_table_gets_its_victim_at_once`, which gets no victim in time without the fix. The three seeds pass,
which proves little, since the fix changes their runs. [The sweeps](../audit-of-0.7.0.md) prove more.

**Cost:** None. A session that waits for no deadlock does no more than before.
