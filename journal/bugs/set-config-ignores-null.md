# `set_config` with a NULL kept the old value

**Found by.** Testing.

**Cases.** `sessions/set-config-null-keeps-the-value.sql`, `values/wrong_set_config_ignores_null.sql`

**How it showed.** On a pooled session, the next request stored its rows under the last one's tenant.

**Cause.** Every session function was strict, so the call never ran.

**Fix.** A NULL value resets the setting, a NULL third argument is false, and a NULL name gets `22004`.

**Test.** sql `scripts::settings`.

**Cost.** None.
