# A refused `SET TRANSACTION` lowers the isolation

**Found by:** tests of replies.

**Cases:** `replies/refused-set-lowers-the-isolation`.

**How it shows:** Under a savepoint, a read-only transaction asked for read committed and the right to write. It got `25001`, rolled back, and showed its old level, but ran at read committed.

**Cause:** The level was changed first and judged afterwards. One of the two refusals did not change it back.

**Fix:** `adopt_modes` makes every check before the change. A handler's savepoint counts too, as in PostgreSQL.

**Tests:** sessions `settings::a_refused_change_of_modes_leaves_the_level_in_force`.

**Cost:** None.
