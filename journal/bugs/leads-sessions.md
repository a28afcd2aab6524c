# Leads on sessions and clients

Fixed, with the bug whose file names the test:

- Replies that were taken back took a `BEGIN` with them: [half of a transaction](begin-fails-and-the-rest-commits.md).
- A later error rolled back `VACUUM FULL`: [a failed `DISCARD ALL`](failed-discard-all-leaks-a-session.md).
- A failed `Bind` left the unnamed portal: [failed portals](failed-portal-ends-early.md).

Ruled out by reading, since [a session ends with its node's life](reset-after-a-fault-pays-twice.md) and a drain lets resets through:

- A `40001` behind a commit for SQLAlchemy's `SET`, HikariCP's `SET` or psycopg's `DEALLOCATE`. Those drivers were not run through faults.
- pgJDBC's silent `commit()` after an eviction, `34000` after one, and `40001` for a step of `CREATE INDEX CONCURRENTLY` of unknown outcome.

Open, and each gives an error or a harmless difference, not a wrong answer:

- pgJDBC's `{? = call f(?)}` gets `42883`.
- Idle timeouts fire between a `Flush` and its `Sync`.
- An isolation level is refused after `LOCK TABLE`.

Leads of the later testers, which there was no time for:

- A simple query that writes, and ends in an advisory lock, a `FETCH` or a `CLOSE`, can get `57014` from a cancel at its commit while that last step stays
  done: 10 times in 8,800. PostgreSQL may have a like window, which the same load never hit.
- A read that is sent behind a `COMMIT` can get `57014` while storage is silent, and `DECLARE ... WITH HOLD` can time out at its commit.
- A cancel that HAProxy sends to a frozen node is probably lost.
- `ALTER CONSTRAINT` is accepted while deferred checks are pending, where PostgreSQL says `55006`.
