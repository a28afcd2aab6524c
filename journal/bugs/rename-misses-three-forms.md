# A rename misses three forms of stored SQL

**Found by:** probes of the dumps' repairs.

**Cases:** `repairs/dump-renames-a-json-key`, `repairs/refused_after_a_rename`

**How it showed:** After its column `x` had been renamed, a check with `(to_jsonb(t))['x']` refused a row that its dump's copy took, and a check with `x(t)` got `42883`. After a constraint's rename, a `BEGIN ATOMIC` body with `ON CONFLICT ON CONSTRAINT` got `42704`.

**Cause:** Not traced.

**Fix:** Open. The binding must record what those names stood for.

**Test:** Its cases, in `tests/cases`.
