# Two needless failures in an upgrade from 0.6

**Found by:** the tester of `upkeep`.

**Cases:** `upkeep/refused-replica-cannot-go-back`, `upkeep/upgrade-breaks-a-lateral-view`

**How it showed:** A replica that got the new program beside two running ones of 0.6.0 converted its folder, and could neither join nor go back. A stored view with a `LEFT JOIN LATERAL` over a volatile subquery got `0A000`.

**Cause:** Not traced.

**Fix:** Open. Ask the other replicas for their protocol before converting, and plan that form of join.

**Test:** Its cases, in `tests/cases`.
