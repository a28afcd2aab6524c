# One row took only about 70 additions for each round trip

**Found by:** a tester of the system's limits.

**Cases:** `peaks/additions-to-one-row-have-a-cap`

**How it showed:** At a round trip of 6.5 ms, one row took 11,000 additions a second while the cores were idle. The others waited under `question`. The manual gives no such cap.

**Cause:** A cell has room for about 250 open additions. Each keeps its place through the holder's flush, the answer, the rest of its transaction, a tick, its own flush and its ending.

**Fix:** From level 4, a full cell moves its additions to a sheet in overflow, and keeps one bit for each. [The entry on hot rows](../hot-rows-under-overload.md) has the design, the other options and the measurements.

**Cost:** A new stored form. While a row has over 250 open additions, its readers and lockers fetch its sheets too, which takes two or three more fetches in turn. The cap stays until `baton finalize`, and is then about 20,000, by reckoning.

**Tests:** sessions `additions::surges::six_times_the_clients_on_one_row_make_over_four_times_the_additions` and transactions `additions::sheets`. The first, and `none_waits_for_another_and_each_has_its_own_fate`, fail if no sheet is written.
