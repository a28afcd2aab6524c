# Additions to a hot row stayed slow after a surge

**Found by:** a tester of the system's limits.

**Cases:** `peaks/hot-account-stays-down-after-a-surge`

**How it showed:** 400 clients made 2,400 payments a second, each with a fee to one account. After a surge of 3 s the cluster made only 1,800, so the backlog never shrank. With the fee as each payment's last statement, it recovered.

**Cause:** A pipeline fetched its leaves, and then waited for room in the full row. The leaves moved away meanwhile. It fetched them again, one by one, while it held one of the row's 250 places, which kept the line long. Blocks sent rose from 2.5 to 4 a payment.

**Fix:** [The row no longer fills up](additions-to-one-row-have-a-cap.md), so nobody waits between its fetches and its writes, and a place that is held for long keeps nobody out. To make the hot addition last would have mended only a payment with one hot row, and changed the order of its errors.

**Cost:** None beyond that fix's. It needs level 4 too.

**Test:** sessions `additions::surges::a_surge_of_payments_whose_fee_comes_first_gets_more_done_and_not_less`. With four times the clients it makes 13,360 payments a second, and 3,114 if no sheet is written.
