# `WHEN OTHERS` misses a limit that PostgreSQL shares

**Found by:** tests of the fixes to sessions. No release had it.

**Cases:** `repairs/others-misses-a-shared-limit.sql`.

**How it shows:** An import that sets its bad rows aside failed as a whole at a key of 32,000 bytes, or at `chr(0)`. Release 0.7.0 and PostgreSQL set that row aside.

**Cause:** The fix for [a handler that swallows an outage](handler-swallows-an-outage.md) let every `54000` pass, as a statement that PostgreSQL might have run.

**Fix:** `SqlError::shared_limit` marks input that PostgreSQL refuses too, and `OTHERS` catches that: a key that is too long, a character code or an array bound out of range, and a value of 1 GiB. The mark is never sent.

**Tests:** sessions `handlers::others_catches_a_limit_that_postgresql_has_too`.

**Cost:** PostgreSQL takes a longer key if it compresses to under 2,704 bytes. `OTHERS` catches Baton's refusal of that one too, as in 0.7.0.
