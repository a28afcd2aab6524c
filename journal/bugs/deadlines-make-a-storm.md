# Clients with deadlines keep an overload going

**Found by:** `scripts/backlogs/run.py storm`.

**How it showed:** After a surge of 3 s, 2,400 clients that gave up after a second and connected again stopped a cluster for good.

**Cause:** Nothing bounded the log-ins or the transactions under way. Their packets queued until none finished in time, and each failure caused another log-in.

**Fix:** [A pace](../pace-by-congestion.md), and [bounds at the door](../the-door.md). A far larger storm still takes long to drain.

**Test:** `storms::clients_with_deadlines_do_not_keep_an_overload_going` in `crates/sim`, which fails with the bound on log-ins switched off.
