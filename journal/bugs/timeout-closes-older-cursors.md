# A timeout closed cursors that it had not touched

**Found by.** Testing.

**Cases.** `rows/timeout-closes-older-cursors`

**How it showed.** After a `57014` under a savepoint while storage was silent, `FETCH` from an older cursor got `34000`.

**Cause.** Taking unconfirmed replies back closed every cursor and portal.

**Fix.** It closes only those that those replies had read from.

**Test.** sql `interruptions::a_timeout_under_a_savepoint_spares_the_cursors_that_it_did_not_move`.

**Cost.** None.
