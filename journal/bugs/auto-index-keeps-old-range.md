# An automatic index kept one outer row's range

**Found by** tests of one session's SQL.

**Cases:** `sql/wrong_auto_index_keeps_old_range.sql`

**How it showed.** A join of `generate_series` with an indexed `timestamp` gave 2 rows of 5, and a correlated `UPDATE` stored wrong sums.

**Cause.** `Operator::each_expr` visited only the conditions that an index path stands for. A bound that comes from a condition which must still be tested is not among those. So a scan whose range read the outer row passed for constant, and was hashed once.

**Fix.** `each_expr` visits the path's keys and limits too, so every pass over a plan sees them.

**Test.** `query_repeated.sql`, from "An index range that an outer row chooses".

**Cost.** Such scans run for each outer row, by their index. Not measured.
