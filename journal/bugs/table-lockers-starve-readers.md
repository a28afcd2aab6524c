# Clients that took turns at LOCK TABLE starved a reader

**Found by:** testing.

**Cases:** `histories/table-lockers-starve-readers`

**How it showed:** A `SELECT` on another node waited until they stopped.

**Cause:** A weak locker had no place in the queue. Each time that it looked, the next strong locker was there.

**Fix:** When it meets a second strong locker, it queues in the table's cell through a hidden transaction, notes its use, and lets that go.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_reader_gets_its_turn_among_lockers_of_a_table`.

**Cost:** Such a reader writes one cell, and its `lock_timeout` starts again when it joins the queue.
