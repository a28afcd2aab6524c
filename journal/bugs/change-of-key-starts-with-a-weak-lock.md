# A change of a key started with a weak lock

**Found by.** Testing.

**Cases.** `forms/trigger-misses-an-open-child`, `suspects/child-slips-past-a-key-trigger`, `forms/key-change-deadlocks-with-a-payment`

**How it showed.** A `BEFORE` trigger that forbids renumbering an account with entries missed an entry, and both committed. Without a trigger, a change of a unique column deadlocked with a payment.

**Cause.** An update that locks its row in a visit of its own took `NO KEY UPDATE` there, and `UPDATE` only for the write. In between, children could come, and a sharer of the key could queue behind it.

**Fix.** Such a visit takes the lock that the new row will need. Before a trigger, it is enough that a key is assigned, as in PostgreSQL.

**Test.** sql `rechecks::key_locks`.

**Cost.** Under a `BEFORE UPDATE` trigger, an update that assigns a key its own value waits for the row's open children, as in PostgreSQL.
