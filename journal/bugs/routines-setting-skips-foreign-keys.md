# A routine's setting gave any caller a superuser's right

**Found by:** tests of `baton follow`.

**Cases:** none.

**How it showed:** An ordinary role called a function with `SET session_replication_role = replica` that was no `SECURITY DEFINER`, and so inserted a row with no parent. PostgreSQL gives `42501`.

**Cause:** The right to a setting was checked only when the routine was defined.

**Fix:** Each call checks it too, for the role that the routine runs as. That holds for every setting that takes a superuser.

**Test:** the end of `crates/sql/tests/scripts/replica_sessions.sql`.
