# Each partition's copy of a foreign key acted by itself

**Found by.** Testing.

**Cases.** `schema/wrong_cascade_fires_twice.sql`, `schema/wrong_attached_key_acts_alone.sql`, `schema/wrong_disabled_key_cascades.sql`, `schema/refused_set_constraints_misses_partitions.sql`, `schema/dropping-a-partition-locks-accounts`

**How it showed.** A cascade fired a row's triggers twice. A key that was older than its parent's stored the partition's default, and could move no row. A disabled key cascaded into newer partitions. `SET CONSTRAINTS` missed copies with another name or schema. Dropping a partition stopped all users of the referenced table.

**Cause.** A copy was a key like any other. The referenced table queued an action for the origin, which reaches all partitions, and one more for each copy.

**Fix.** Only the origin acts, and only it is looked up among the disabled keys. If its search has passed over a partition that is being detached, that one's copy acts next. The search's own snapshot decides, since a detach may begin at any moment.
A partition could otherwise leave between the event and its action. So a statement holds the partitioned table until its end, and a deferred check, which can be repeated harmlessly, is still queued for each copy.
`SET CONSTRAINTS` adds the copies of what it names. From level 2, a dropped partition leaves the referenced table's list under `SHARE UPDATE EXCLUSIVE`.

**Test.** sql `scripts::partitions_inherit` and `leaving_partitions`, and the comparison's `cascades`.

**Cost.** None.
