# A volatile `LATERAL` subquery ran once for all rows

**Found by** tests of one session's SQL.

**Cases:** `sql/wrong_lateral_volatile_runs_once.sql`

**How it showed.** Every row got the same `nextval` and UUID, if the column that read the outer row was not selected.

**Cause.** Pruning and constant folding dropped the only outer reference. The planner then took the input for independent, and hashed it.

**Fix.** The binder puts an `Op::Depend` on the outer slots above a volatile `LATERAL` subquery. It counts as volatile, so no pass drops it, and it computes nothing, so an unread column still can't fail the query.

**Test.** `query_repeated.sql`, from "A volatile LATERAL subquery", with references that pruning, folding and a union drop.

**Cost.** None.
