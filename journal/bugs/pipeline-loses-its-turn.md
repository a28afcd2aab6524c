# A pipeline kept giving up its turn at a row

**Found by:** the audit, and testing.

**Cases:** `histories/k1-pipeline-loses-its-turn`

**How it showed:** A pipeline over two rows, each held in turns for 300 ms, waited 7 s.

**Cause:** When its turn came at one row, it gave way to the other's new holder, and lost its place. That repeated 64 times.

**Fix:** Once it has given way in vain, it gathers no more.

**Test:** `crates/sql/tests/sessions/rechecks/turns.rs`: `a_pipeline_keeps_its_turn_at_one_row_while_clients_take_turns_at_another`.

**Cost:** Beside slow clients, a pipeline may hold one row while it waits for another. Not measured.
