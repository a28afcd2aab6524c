# Leads on sessions and clients

Fixed, with the bug whose file names the test:

- Replies that were taken back took a `BEGIN` with them: [half of a transaction](begin-fails-and-the-rest-commits.md).
- A later error rolled back `VACUUM FULL`: [a failed `DISCARD ALL`](failed-discard-all-leaks-a-session.md).
- A failed `Bind` left the unnamed portal: [failed portals](failed-portal-ends-early.md).
- [pgJDBC's `{? = call f(?)}`](jdbc-call-is-refused.md), and [idle timeouts between a `Flush` and its `Sync`](idle-timeout-within-an-exchange.md).
- [An isolation level after `LOCK TABLE`](isolation-after-lock-table.md).

Ruled out by reading, since [a session ends with its node's life](reset-after-a-fault-pays-twice.md) and a drain lets resets through:

- A `40001` behind a commit for SQLAlchemy's `SET`, HikariCP's `SET` or psycopg's `DEALLOCATE`. Those drivers were not run through faults.
- pgJDBC's silent `commit()` after an eviction, `34000` after one, and `40001` for a step of `CREATE INDEX CONCURRENTLY` of unknown outcome.

Ruled out by trying them:

- A simple query that writes, and ends in an advisory lock, a `FETCH` or a `CLOSE`, can get `57014` from a cancel at its commit while that last step stays
  done. No rollback undoes those in PostgreSQL 15 either. There, an `INSERT` and then `SELECT pg_advisory_lock(7), pg_cancel_backend(pg_backend_pid())` gets
  `57014`, loses the row and keeps the lock. A deferred check that fails at the commit leaves a held cursor moved or closed.
- A read that is sent behind a `COMMIT` can get `57014` while storage is silent. That is the read's own timeout, and the commit's tag comes before it:
  `timeouts::a_timeout_behind_a_commit_leaves_the_commit_its_answer`.
- `DECLARE ... WITH HOLD` can time out at its commit, where PostgreSQL has no timer. It is kept, and `docs/sql.md` states it: the cursor's query runs there,
  and a statement must end at its timeout even while storage is silent. The transaction is rolled back, as the error says.

Open:

- A cancel that HAProxy sends to a frozen node is lost: [fixed, unless it is encrypted](cancel-goes-to-a-frozen-node.md).
