# A hand-back spends some of `transaction_timeout`

**Found by:** the audit of 0.9.0.

**Cases:** `forwarding-spends-transaction-timeout`

**How it showed:** With a limit of 8 s, a forwarded call of 7.36 s ended its session with `25P04`. On the host itself it succeeded.

**Cause:** A guest gives up after an eighth of the limit, and the second run is charged with that time.

**Not fixed:** That charge is right for time spent waiting, and sql's `errands` tests require it. With a new start, a transaction could outlast the limit by an eighth. To be right in both cases, a home would have to tell work that must be repeated from waits that need not be.
