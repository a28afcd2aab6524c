# The upgrade from 0.7.0 trusted what changed code had stored

**Found by:** testing, and the fix of [lost domains](value-forgets-its-domain.md).

**Cases:** `rolls/upgrade-trusts-a-changed-index`, `rolls/upgrade-lets-a-generated-key-repeat`, `rolls/upgrade-keeps-a-failing-check`, `rolls/outage-in-a-roll-closes-a-unique-index`

**How it showed:** Queries missed rows, a payment was booked twice, and a dump loaded no rows. A brief outage closed a sound unique index.

**Cause:** The guard listed what had changed, and its list was short. It looked only at indexes, only as a node started, and let queries read a unique one that agreed with its rows. Any error counted as a disagreement.

**Fix:** It now spares only routines that work with built-in types alone, and after `baton finalize` it checks every index on a routine. It then also [compares generated keys](finalize-overwrites-generated-values.md) and tests checks. New nodes don't read a unique one either, though it still takes keys. A new node hides an index in the transaction that builds it, and looks for others each second. An error of the comparison is no verdict.

**Test:** In sql `rolls`: `an_index_that_is_built_amid_a_roll_is_not_read_until_the_level_is_raised`, `every_index_on_code_is_checked_once_the_level_is_raised`, `generated_keys_and_checks_are_compared_with_their_code_once_the_level_is_raised` and `a_unique_index_that_cannot_be_compared_amid_a_roll_goes_on_taking_keys`.

**Cost:** More indexes go unused during the roll, and more tables are read after it.

**The second bug:** During the roll to 0.8, a unique index could take one value twice if the releases gave it different keys. The same held for a generated key.

**Its fix, in 0.9:** Changed code [says when its result differs](../changed-results.md) from the last release's. A new node refuses to commit such a transaction if it has written to an affected unique index or built one, so all keys stay the earlier release's until the check. A node of 0.8 doesn't read a doubted index, so it misses nothing. This release doesn't run beside 0.7.0. The tests are in sql `revised_keys`.

An index that an old node builds was still [read for about a second](unvetted-index-misses-rows.md).

An old node can also store two values that only the new release takes for one. No program can prevent that: the pair is right by the only rules that the old node has, and may have been stored before the new release existed. The check finds it, and destroys neither row.

Hiding an index from 0.7.0 by a `complete_since` that no snapshot reaches was tried, and it answered its look-ups with `40001`. Three other designs were read against 0.7.0's code, but not built:

- In the state `Building`, old nodes keep the index up without reading it. But they then refuse `ON CONFLICT` on it, and a value still gets in twice.
- If only one release may add keys, the other's nodes refuse writes for the whole roll. That would stop the many affected indexes whose results have not changed.
- A new node could have an old one compute each key. That ends when the last old node stops. All writers would then have to wait for another comparison, and going back would still be wrong.
