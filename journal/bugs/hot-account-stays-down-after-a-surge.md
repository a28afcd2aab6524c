# Additions to a hot row stay slow after a surge

**Found by:** a tester of the system's limits.

**Cases:** `peaks/hot-account-stays-down-after-a-surge`

**How it showed:** 400 clients made 2,400 payments a second, each with a fee to one account. After a surge of 3 s the cluster made only 1,800, so the backlog never shrank. With the fee as each payment's last statement, it recovered.

**Cause:** Read, and borne out by that change of order. A pipeline fetches its leaves, and then waits for room in the full row (`Admission::Full` in `posts/holder.rs`). The leaves move away meanwhile. It fetches them again, one by one, while it holds one of the row's 250 places, which keeps the line long. Blocks sent rose from 2.5 to 4 a payment.

**Fix:** Open, and not yet tried. A tail's additions commute, so the hot one could go last. Or the wait for room could come before the fetches.

**Test:** None in CI. The case judges a speed, on a simulated network that needs root and quiet cores.
