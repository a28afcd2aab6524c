# Two needless failures in an upgrade from 0.6

**Found by:** testing.

**Cases:** `upkeep/refused-replica-cannot-go-back`, `upkeep/upgrade-breaks-a-lateral-view`

**How it showed:** A replica that got the new program beside two running ones of 0.6.0 converted its folder, and could neither join nor go back. A stored view with a `LEFT JOIN LATERAL` over a volatile subquery got `0A000`.

**Cause:** A server converted its folder before it spoke to anybody. The binder refused that join, since it can tell only at its end whether PostgreSQL would run the subquery for each outer row.

**Fix:** A replica whose folder has an earlier format first greets the others, and exits if one speaks another version of the protocol. The binder notes the outer values above such a subquery. If the finished plan uses one, the subquery names that row, and so runs for each.

**Test:** Its cases, in `tests/cases`, and `crates/sql/tests/scripts/query_rescans.sql`.

**Cost:** That one start waits up to 2 s for a silent replica.
